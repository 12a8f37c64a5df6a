package simulation

func init() { mutants = append(mutants, importMutants...) }

// importMutants remove the rules of a bulk load.
var importMutants = []mutant{
	{"import-keeps-floor", scenariosPackage, replace("store/replica/entry.go", "command.GetImport() != nil || ", "")},
	{"import-check-without-read-index", scenariosPackage, replace("store/request.go",
		"s.awaitCurrentState(c, r, func() { s.handlePrepareImport", "s.awaitLeader(c, r, func(*leadership) { s.handlePrepareImport")},
	{"import-check-of-frozen-range", scenariosPackage, replace("store/import.go", "!isFound || d.FrozenFor != nil", "!isFound")},
	{"import-overwrites", scenariosPackage, replace("store/apply/import.go", "!bytes.Equal(existingKey, key) && ", "")},
	{"import-creates-loaded-keys", scenariosPackage, replace("store/apply/import.go", "!loaded.Contains(key) {", "!loaded.Contains(nil) {")},
	{"import-of-files-creates-loaded-keys", scenariosPackage, replace("store/apply/import.go", "ListLoaded(load.Run, state.ImportHistory).Overlaps(span)", "ListLoaded(nil).Overlaps(span)")},
	{"fenced-import-applies", scenariosPackage, replace("store/apply/import.go", " || importhistory.IsFenced(history, load.Run)", "")},
	{"import-ignores-deletes", scenariosPackage, replace("store/apply/import.go", "history == state.ImportHistory", "true")},
	{"blocked-import-applies", scenariosPackage, replace("store/apply/import.go", "len(blocked) > 0", "false")},
	{"blocked-import-of-files-applies", scenariosPackage, replace("store/apply/import.go", "isNew = isNew && !importhistory.ListBlocked(load.Run, state.ImportHistory).Overlaps(span)", "")},
	{"fenced-import-of-files-applies", scenariosPackage, replace("store/apply/import.go", "!importhistory.IsFenced(state.ImportHistory, load.Run) && ", "")},
	{"split-drops-import-history", scenariosPackage, replace("store/apply/apply.go", "child.ImportHistory = ", "_ = ")},
	{"merge-drops-import-history", scenariosPackage, replace("store/apply/apply.go", "absorbed.ImportHistory", "nil")},
	{"import-keeps-generation", scenariosPackage, replace("store/import.go", "l.IncrementGeneration(c)", "l.ProposeAdminCommand(c, &wire.Command{Import: load})")},
	{"import-keeps-generation-of-unanswered-call", scenariosPackage, replace("client/importer/stream.go", "s.fencedRangeID = 0", "")},
	{"import-of-files-keeps-generation", scenariosPackage, replace("store/replica/import.go", "l.newDescriptor()", "l.replica.GetDescriptor()")},
	{"import-of-files-overwrites", scenariosPackage, replace("store/apply/import.go", "!bytes.Equal(gapEnd, span.End);", "gapEnd == nil;")},
	{"import-of-files-has-old-versions", scenariosPackage, replace("store/apply/import.go", "load.Files.MinVersion > state.LastVersion", "true")},
	{"import-of-files-keeps-last-version", scenariosPackage, replace("store/apply/import.go",
		"command.Change.Range, max(state.LastVersion, load.MaxVersion)", "command.Change.Range, state.LastVersion")},
	{"import-without-flush", scenariosPackage, replace("store/apply/import.go", "m.engine.Flush(storage.Urgent)", "error(nil)")},
	{"import-refusal-needs-files", scenariosPackage, replace("store/apply/import.go", "; !isRefused {",
		"; !isRefused || b.machine.FindUpload(load.Files.UploadId) == nil {")},
	{"import-skips-missing-files", scenariosPackage, replace("store/apply/import.go", "return ErrUploadMissing", "return nil")},
	{"import-staged-on-minority", scenariosPackage, replace("store/import.go", "slices.Contains(load.Files.StoreIds, member.Store.Id)", "!slices.Contains(load.Files.StoreIds, 0)")},
	{"import-files-end-with-boot", scenariosPackage, replace("store/apply/statemachine.go", "m.loadUploads()", "")},
	{"import-files-deleted-during-replay", simulationPackage, replace("store/staging/receiver.go", "case d == nil && r.host.IsReplaying():", "")},
	{"import-files-expire", scenariosPackage, replace("store/staging/receiver.go", "case u.hasLastChunk:", "case false:")},
	{"import-leader-without-files-stays", scenariosPackage, replace("store/uploads.go", "r.execute(r.leader.TransferTo(successor))", "")},
}
