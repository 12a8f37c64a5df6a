package simulation

func init() { mutants = append(mutants, backupMutants...) }

const backupPackage, exporterPackage = "internal/backup", "internal/store/exporter"

// backupMutants remove the rules of backups.
var backupMutants = []mutant{
	{"export-without-read-index", scenariosPackage, replace("store", "!round.isConfirmed() || ", "")},
	{"replaced-cell-serves", scenariosPackage, replace("control/controller", "s.cell.directory.GetCell(cell).GetReplacement() != nil", "false")},
	{"booted-cell-asks-no-other", scenariosPackage, replace("control/controller", "if c.term.IsAfterBoot {", "if false {")},
	{"running-cell-asks-no-other", scenariosPackage, replace("control/controller", "c.rootClient.isDirectoryCurrent && !c.mayHostRoot()", "!c.mayHostRoot()")},
	{"replaced-cell-trusts-its-own-root", scenariosPackage, replace("control/controller", "isDirectoryCurrent && !c.mayHostRoot()", "isDirectoryCurrent")},
	{"cache-uses-route-of-replaced-cell", scenariosPackage, replace("cache", " || routing.IsReplaced(r.cells.GetCell(route.Range.Cell))", "")},
	{"client-uses-seed-of-replaced-cell", scenariosPackage, replace("client/clientcore", "if r.seedSubstitutes != nil {", "if false {")},
	{"replacement-awaits-removed-replica", scenariosPackage, replace("control/controller", "d.Generation && c.ranges.isReported(d.RangeId) &&", "d.Generation &&")},
	{"replacement-awaits-split-off-keys", scenariosPackage, replace("control/controller", "record.route.Range.Generation == d.Generation && c.ranges.isReported", "c.ranges.isReported")},
	{"replacement-ends-with-one-copy", scenariosPackage, replace("control/controller", "a.Request.EmptyRange != nil && d.Generation == a.getGeneration()", "false")},
	{"replacement-covers-surviving-range", scenariosPackage, replace("control/controller", "d := route.Range; d.Generation >= span.Generation", "d := route.Range; false")},
	{"booted-cell-waits-one-second", scenariosPackage, replace("control/controller", "replacementQueryInterval = 10 * time.Second", "replacementQueryInterval = time.Second")},
	{"booted-cell-skips-lost-cells", scenariosPackage, replace("control/controller:listOtherCells", "other.Id == c.term.Cell", "other.Id == c.term.Cell || c.migrations.isCellLost(other.Id)")},
	{"run-continues-after-recovery", scenariosPackage, replace("client/importer", "count > 0 && count >", "false && count >")},
	{"closed-range-takes-writes", scenariosPackage, replace("store", "d.RestoringCell != 0 || isRestoring", "isRestoring")},
	{"export-of-frozen-range", scenariosPackage, replace("store/exporter", "d.FrozenFor != nil || ", "")},
	{"export-of-stopped-replica", exporterPackage, replace("store/exporter", "if source.IsStopped() {", "if false {")},
	{"export-before-apply", scenariosPackage, replace("store", "r.GetApplied().Index() >= round.CommitIndex", "true")},
	{"export-beyond-range", scenariosPackage, replace("backup", "storage.GetMinKey(e.Request.EndBound, EncodeBound(state.Range.EndKey))", "e.Request.EndBound")},
	{"export-ignores-position", simulationPackage, replace("backup", " && previous.GetPosition() == part.Position", "")},
	{"delta-keeps-removed-records", backupPackage, replace("backup", ", removedIndexes: c.removedIndexes}", "}")},
	{"part-ignores-bounds", backupPackage, replace("backup", " && span.Contains(key)", "")},
	{"backup-with-gap", backupPackage, replace("backup", "len(gaps) > 0 && ", "len(gaps) > 1 && ")},
	{"backup-without-checksums", backupPackage, replace("backup", "if !bytes.HasSuffix(", "if false && !bytes.HasSuffix(")},
	{"concurrent-backups-commit", backupPackage, replace("backup", "j.manifest.Number-1", "j.manifest.Number")},
	{"late-manifest-counts", backupPackage, replace("backup", "slices.Contains(c.revoked, name)", "false")},
	{"revoked-backup-succeeds", backupPackage, replace("backup", "c.lastNumber > j.manifest.Number", "false")},
	{"backup-skips-its-predecessor", backupPackage, replace("backup", "c.manifests, j.previousNumber", "c.manifests, j.manifest.Number")},
	{"prune-ignores-oldest-backup", backupPackage, replace("backup", "{oldest, newest}", "{newest}")},
	{"patch-since-later-position", exporterPackage, replace("store/exporter", "m.position <= part.Position && ", "")},
	{"patch-across-recovery", exporterPackage, replace("backup", "routing.CountRecoveries(previous.Generation) == ", "routing.CountRecoveries(previous.Generation) <= ")},
	{"patch-on-damaged-file", exporterPackage, replace("backup", " != nil && e.isPreviousIntact()", " != nil")},
	{"patch-on-salvaged-part", exporterPackage, replace("backup", "j.isOnline && j.mayBeSalvaged(request.Previous)", "false")},
	{"patch-ignores-base-merges", "internal/storage/lsm", replace("storage/lsm", "step.runs.oldest == baseID && sequence > 0", "false")},
}
