package simulation

func init() { mutants = append(mutants, importMutants...) }

// importMutants remove the rules of a bulk load.
var importMutants = []mutant{
	{"import-keeps-floor", scenariosPackage, replace("store/replica", "command.GetImport() != nil || ", "")},
	{"import-check-without-read-index", scenariosPackage, replace("store",
		"q.awaitCurrentState(c, r, func() { q.importer.handlePrepareImport", "q.awaitLeader(c, r, func(*leadership) { q.importer.handlePrepareImport")},
	{"import-check-of-frozen-range", scenariosPackage, replace("store", "!isFound || d.FrozenFor != nil", "!isFound")},
	{"import-overwrites", scenariosPackage, replace("store/apply", "!bytes.Equal(existingKey, key) && ", "")},
	{"import-creates-loaded-keys", scenariosPackage, replace("store/apply", "!loaded.Contains(key) && !dependents", "!loaded.Contains(nil) && !dependents")},
	{"import-of-files-creates-loaded-keys", scenariosPackage, replace("store/apply", "ListLoaded(load.Run, state.ImportHistory).Overlaps(span)", "ListLoaded(nil).Overlaps(span)")},
	{"fenced-import-applies", scenariosPackage, replace("store/apply", " || importhistory.IsFenced(history, load.Run)", "")},
	{"import-ignores-deletes", scenariosPackage, replace("store/apply", "history == state.ImportHistory", "true")},
	{"blocked-import-applies", scenariosPackage, replace("store/apply", "len(blocked) > 0", "false")},
	{"blocked-import-of-files-applies", scenariosPackage, replace("store/apply", "isNew = isNew && !importhistory.ListBlocked(load.Run, state.ImportHistory).Overlaps(span)", "")},
	{"fenced-import-of-files-applies", scenariosPackage, replace("store/apply", "!importhistory.IsFenced(state.ImportHistory, load.Run) && ", "")},
	{"split-drops-import-history", scenariosPackage, replace("store/apply", "child.ImportHistory, child.VersionedBounds = ", "_, child.VersionedBounds = ")},
	{"merge-drops-import-history", scenariosPackage, replace("store/apply", "absorbed.ImportHistory", "nil")},
	{"import-keeps-generation", scenariosPackage, replace("store", "l.IncrementGeneration(c)", "l.ProposeAdminCommand(c, &wire.Command{Import: load})")},
	{"import-keeps-generation-of-unanswered-call", scenariosPackage, replace("client/importer", "s.fencedRangeID = 0", "")},
	{"import-of-files-keeps-generation", scenariosPackage, replace("store/replica:ImportFiles", "l.newDescriptor()", "l.replica.GetDescriptor()")},
	{"import-of-files-overwrites", scenariosPackage, replace("store/apply", "!bytes.Equal(gapEnd, span.End);", "gapEnd == nil;")},
	{"import-of-files-has-old-versions", scenariosPackage, replace("store/apply", "load.Files.MinVersion > state.LastVersion", "true")},
	{"import-of-files-keeps-last-version", scenariosPackage, replace("store/apply",
		"command.Change.Range, max(state.LastVersion, load.MaxVersion)", "command.Change.Range, state.LastVersion")},
	{"import-without-flush", scenariosPackage, replace("store/apply:installUpload", "m.engine.Flush(storage.Urgent)", "error(nil)")},
	{"import-refusal-needs-files", scenariosPackage, replace("store/apply", "; !isRefused {",
		"; !isRefused || b.machine.FindUpload(load.Files.UploadId) == nil {")},
	{"import-skips-missing-files", scenariosPackage, replace("store/apply", "return ErrUploadMissing", "return nil")},
	{"import-staged-on-minority", scenariosPackage, replace("store", "slices.Contains(load.Files.StoreIds, member.Store.Id)", "!slices.Contains(load.Files.StoreIds, 0)")},
	{"import-files-end-with-boot", scenariosPackage, replace("store/apply:New", "m.loadUploads()", "")},
	{"import-files-deleted-during-replay", scenariosPackage, replace("store/staging", "case d == nil && r.host.IsReplaying():", "")},
	{"import-files-expire", scenariosPackage, replace("store/staging", "case u.hasLastChunk:", "case false:")},
	{"import-leader-without-files-stays", scenariosPackage, replace("store:awaitSnapshot", "r.execute(r.leader.TransferTo(successor))", "")},
}
