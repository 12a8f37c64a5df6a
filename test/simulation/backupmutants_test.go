package simulation

func init() { mutants = append(mutants, backupMutants...) }

const backupPackage = "internal/backup"

// backupMutants remove the rules of backups and of the salvage of a disk.
var backupMutants = []mutant{
	{"export-without-read-index", scenariosPackage, replace("store/request.go", "!round.isConfirmed() || ", "")},
	{"export-of-frozen-range", scenariosPackage, replace("store/exporter/exporter.go", "d.FrozenFor != nil || ", "")},
	{"export-of-stopped-replica", "internal/store/exporter", replace("store/exporter/exporter.go", "if source.IsStopped() {", "if false {")},
	{"export-before-apply", scenariosPackage, replace("store/request.go", "r.GetApplied().Index() >= round.CommitIndex", "true")},
	{"export-beyond-range", simulationPackage, replace("backup/export.go", "storage.GetMinKey(e.Request.EndBound, EncodeBound(state.Range.EndKey))", "e.Request.EndBound")},
	{"export-ignores-position", simulationPackage, replace("backup/export.go", " && previous.GetPosition() == part.Position", "")},
	{"delta-keeps-removed-records", backupPackage, replace("backup/read.go", "if !isRemoved && ", "if ")},
	{"part-ignores-bounds", backupPackage, replace("backup/read.go", " && span.Contains(next.key)", "")},
	{"backup-with-gap", backupPackage, replace("backup/manifest.go", "len(gaps) > 0 && ", "len(gaps) > 1 && ")},
	{"backup-without-checksums", backupPackage, replace("backup/file.go", "if !bytes.HasSuffix(", "if false && !bytes.HasSuffix(")},
	{"concurrent-backups-commit", backupPackage, replace("backup/commit.go", "j.manifest.Number-1", "j.manifest.Number")},
	{"late-manifest-counts", backupPackage, replace("backup/catalog.go", "slices.Contains(c.revoked, name)", "false")},
	{"revoked-backup-succeeds", backupPackage, replace("backup/commit.go", "c.lastNumber > j.manifest.Number", "false")},
	{"backup-skips-its-predecessor", backupPackage, replace("backup/commit.go", "c.manifests, j.previousNumber", "c.manifests, j.manifest.Number")},
	{"prune-ignores-oldest-backup", backupPackage, replace("backup/prune.go", "oldest.GetParts(), ", "")},
	{"salvage-stops-at-commit-index", scenariosPackage, replace("store/salvage/replay.go", "len(entries) > 0; ", "len(entries) > 0 && entries[0].Position.Index() <= log.Commit; ")},
	{"salvage-applies-uncommitted-change", scenariosPackage, replace("store/salvage/replay.go", "r.isCommitted(change, log, entries)", "true")},
	{"salvage-ignores-position", scenariosPackage, replace("store/salvage/rangecopy.go", "cmp.Compare(a.Position, b.Position)", "0")},
	{"salvage-ignores-generation", scenariosPackage, replace("store/salvage/rangecopy.go", "cmp.Compare(a.Generation, b.Generation)", "0")},
	{"salvage-trusts-a-damaged-log", scenariosPackage, replace("store/salvage/salvage.go", "checkLog(log, summary.RecoveryPoint)", "nil")},
	{"salvage-trusts-a-removed-replica", scenariosPackage, replace("store/salvage/replay.go", "isLeaving(newest, id.ReplicaID)", "newest == nil")},
	{"salvage-stops-at-a-lost-entry", scenariosPackage, replace("store/salvage/salvage.go", "r.applyRemainders(ctx)", "error(nil)")},
	{"salvage-drops-logged-writes", scenariosPackage, replace("store/salvage/merge.go", "range m.other.writes {", "range m.other.writes[:0] {")},
	{"entry-lacks-generation", scenariosPackage, replace("store/replica/leader.go", "= r.GetDescriptor().Generation, ", "= 0, ")},
	{"salvage-trusts-the-end-of-a-damaged-log", scenariosPackage, replace("store/salvage/replay.go", " && !log.MayLackEnd", "")},
}
