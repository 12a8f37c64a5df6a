package simulation

func init() { mutants = append(mutants, versionMutants...) }

// versionMutants remove the rules of version histories.
var versionMutants = []mutant{
	{"versions-removal-announces-another-key", simulationPackage, replace("store/writeop",
		"(d *versionDeletion) AppendKeyHashes(hashes []uint64) []uint64 {\n", "(d *versionDeletion) AppendKeyHashes(hashes []uint64) []uint64 {\nreturn append(hashes, 1)\n")},
	{"versions-promotion-is-cached-as-missing", simulationPackage, replace("store/writeop",
		"(d *versionDeletion) AppendFinalValue([]byte, *wire.WriteResult) ([]byte, bool) {\n", "(d *versionDeletion) AppendFinalValue([]byte, *wire.WriteResult) ([]byte, bool) {\nreturn nil, true\n")},
	{"versions-promotion-keeps-revision", simulationPackage, replace("store/writeop", "keys.GetVersion(value), Revision: e.takeVersion()", "keys.GetVersion(value), Revision: keys.GetRevision(value)")},
	{"versions-promoted-marker-keeps-revision", simulationPackage, replace("store/writeop", "e.addMutation(moveToHistory(e, e.reviseValue(promoted)))", "")},
	{"versions-promotion-leaves-its-record", simulationPackage, replace("store/writeop", "h.removeRecord(e, keys.GetVersion(promoted))", "")},
	{"versions-forgets-its-null-version", simulationPackage, replace("store/writeop", "h.Head.NullVersion = version", "")},
	{"versions-forgets-a-promoted-marker", simulationPackage, replace("store/writeop", "h.Head.LatestMarker = keys.GetVersion(promoted)", "")},
	{"versions-update-replaces-the-object", simulationPackage, replace("store/writeop", "next = moveToHistory(e, next)", "")},
	{"versions-is-not-in-snapshots", simulationPackage, replace("store/apply", "remainingSpans: GetSpans(state.Range)", "remainingSpans: GetSpans(state.Range)[:min(2, len(GetSpans(state.Range)))]")},
	{"versions-is-not-in-backups", simulationPackage, replace("base/keys", `End: UserEnd + "i", IsBackedUp: true`, `End: UserEnd + "i"`)},
	{"versions-page-ignores-range-end", simulationPackage, replace("store/apply", "storage.GetMinKey(keys.GetPrefixEnd(scan.Prefix), rangeEnd)", "keys.GetPrefixEnd(scan.Prefix)")},
	{"versions-page-repeats-the-object", simulationPackage, replace("store/apply", "c.objects.value != nil && c.precedesPosition(", "false && c.precedesPosition(")},
	{"versions-seek-misses-earlier-write", statePackage, replace("store/apply", "!buffered.IsDelete && span.Contains(buffered.Key)", "false")},
	{"versions-seek-finds-removed-record", statePackage, replace("store/apply", "r.writes.findWrite(key) == nil", "true")},
	{"versions-lookup-misses-earlier-write", statePackage, replace("store/apply", "r.writes.findWrite(key); buffered != nil", "r.writes.findWrite(key); false")},
	{"versions-enqueues-noncurrent-version", statePackage, replace("store/writeop", "e.enqueueGarbage(removed, write.Body)", "_ = removed\ne.enqueueGarbage(e.Previous, write.Body)")},
	{"versions-enqueues-marker", statePackage, replace("store/writeop", "keys.DecodeVersionFields(removed).IsDeleteMarker", "false")},
	{"versions-removal-enqueues-nothing", simulationPackage, replace("store/writeop", "e.enqueueGarbage(removed, nil)", "")},
	{"versions-suspension-enqueues-the-object", simulationPackage, replace("store/writeop", "e.enqueueGarbage(removed, write.Body)", "_ = removed\ne.enqueueGarbage(e.Previous, write.Body)")},
	{"versions-change-omits-promotion", simulationPackage, replace("store/writeop", "promoted = &object", "")},
	{"versions-are-written-during-restore", scenariosPackage, replace("store", "marker != nil && !marker.IsComplete", "false")},
	{"versions-has-no-limit", statePackage, replace("store/writeop", "h.Head.Length > keys.MaxHistoryLength", "false")},
	{"versions-accepts-repeated-source", statePackage, replace("store/writeop", "SourceVersion: added.SourceVersion})) > 0", "SourceVersion: added.SourceVersion})) < 0")},
}
