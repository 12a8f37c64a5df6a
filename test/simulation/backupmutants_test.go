package simulation

func init() { mutants = append(mutants, backupMutants...) }

const backupPackage = "internal/backup"

// backupMutants remove the rules of backups and of the salvage of a disk.
var backupMutants = []mutant{
	{"export-without-read-index", scenariosPackage, replace("store", "!round.isConfirmed() || ", "")},
	{"export-of-frozen-range", scenariosPackage, replace("store/exporter", "d.FrozenFor != nil || ", "")},
	{"export-of-stopped-replica", "internal/store/exporter", replace("store/exporter", "if source.IsStopped() {", "if false {")},
	{"export-before-apply", scenariosPackage, replace("store", "r.GetApplied().Index() >= round.CommitIndex", "true")},
	{"export-beyond-range", simulationPackage, replace("backup", "storage.GetMinKey(e.Request.EndBound, EncodeBound(state.Range.EndKey))", "e.Request.EndBound")},
	{"export-ignores-position", simulationPackage, replace("backup", " && previous.GetPosition() == part.Position", "")},
	{"delta-keeps-removed-records", backupPackage, replace("backup", "if !isRemoved && ", "if ")},
	{"part-ignores-bounds", backupPackage, replace("backup", " && span.Contains(next.key)", "")},
	{"backup-with-gap", backupPackage, replace("backup", "len(gaps) > 0 && ", "len(gaps) > 1 && ")},
	{"backup-without-checksums", backupPackage, replace("backup", "if !bytes.HasSuffix(", "if false && !bytes.HasSuffix(")},
	{"concurrent-backups-commit", backupPackage, replace("backup", "j.manifest.Number-1", "j.manifest.Number")},
	{"late-manifest-counts", backupPackage, replace("backup", "slices.Contains(c.revoked, name)", "false")},
	{"revoked-backup-succeeds", backupPackage, replace("backup", "c.lastNumber > j.manifest.Number", "false")},
	{"backup-skips-its-predecessor", backupPackage, replace("backup", "c.manifests, j.previousNumber", "c.manifests, j.manifest.Number")},
	{"prune-ignores-oldest-backup", backupPackage, replace("backup", "oldest.GetParts(), ", "")},
	{"salvage-stops-at-commit-index", scenariosPackage, replace("store/salvage", "len(entries) > 0; ", "len(entries) > 0 && entries[0].Position.Index() <= log.Commit; ")},
	{"salvage-applies-uncommitted-change", scenariosPackage, replace("store/salvage", "r.isCommitted(change, log, entries)", "true")},
	{"salvage-ignores-position", scenariosPackage, replace("store/salvage", "cmp.Compare(a.Position, b.Position)", "0")},
	{"salvage-ignores-generation", scenariosPackage, replace("store/salvage", "cmp.Compare(a.Generation, b.Generation)", "0")},
	{"salvage-trusts-a-damaged-log", scenariosPackage, replace("store/salvage", "checkLog(log, summary.RecoveryPoint)", "nil")},
	{"salvage-trusts-a-removed-replica", scenariosPackage, replace("store/salvage", "isLeaving(newest, id.ReplicaID)", "newest == nil")},
	{"salvage-stops-at-a-lost-entry", scenariosPackage, replace("store/salvage", "r.applyRemainders(ctx)", "error(nil)")},
	{"salvage-drops-logged-writes", scenariosPackage, replace("store/salvage", "range m.other.writes {", "range m.other.writes[:0] {")},
	{"entry-lacks-generation", scenariosPackage, replace("store/replica", "= r.GetDescriptor().Generation, ", "= 0, ")},
	{"salvage-trusts-the-end-of-a-damaged-log", scenariosPackage, replace("store/salvage", " && !log.MayLackEnd", "")},
}
