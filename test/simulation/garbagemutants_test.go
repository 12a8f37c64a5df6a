package simulation

func init() { mutants = append(mutants, garbageMutants...) }

// garbageMutants remove the rules of the garbage queue.
var garbageMutants = []mutant{
	{"garbage-ignores-kept-location", simulationPackage, replace("store/apply", "keepsLocation := len(location) > 0", "keepsLocation := false")},
	{"garbage-of-failed-condition", simulationPackage, replace("store/apply", "result.Code = wire.Code_CODE_FAILED_PRECONDITION",
		"if result.Code = wire.Code_CODE_FAILED_PRECONDITION; write.EnqueuePrevious && len(value) > 0 {\nb.enqueueGarbage(write.Key, value, unixNanoseconds)\n}")},
	{"garbage-needs-another-reason-to-read", simulationPackage, replace("store/apply", " || write.EnqueuePrevious", "")},
	{"garbage-key-has-no-version", simulationPackage, replace("base/keys", "objectKey), version)", "objectKey), 0*version)")},
	{"garbage-is-not-in-snapshots", simulationPackage, replace("store/apply", "remainingSpans: GetSpans(state.Range)", "remainingSpans: GetSpans(state.Range)[:1]")},
	{"garbage-page-ignores-range-end", simulationPackage, replace("store/apply", "Garbage.GetBound(rangeEnd)", "Garbage.GetBound([]byte(keys.UserEnd))")},
	{"garbage-flag-is-not-forwarded", simulationPackage, replace("cache", "EnqueuePrevious: write.EnqueuePrevious,\n\t\tSize", "\nSize")},
	{"garbage-acknowledgement-is-a-delete", simulationPackage, replace("store/apply", "b.deleteGarbage(write.Key, write.IfVersion)\n\t\treturn nil",
		"b.deleteGarbage(write.Key, write.IfVersion)")},
	{"garbage-acknowledgement-hides-failure", simulationPackage, replace("cache", "reply = c.failure\n", "")},
	{"garbage-survives-snapshot", statePackage, replace("store/apply:ingest", "getStoredSpans(span)", "getStoredSpans(span)[:1]")},
	{"garbage-survives-replica", statePackage, replace("store/apply:deleteKeys", "range GetSpans(d)", "range GetSpans(d)[:1]")},
	{"garbage-is-not-verified", statePackage, replace("store/apply", "range GetSpans(s.state.Range)", "range GetSpans(s.state.Range)[:1]")},
	{"garbage-damage-has-no-owner", scenariosPackage, replace("store/apply", "stored.Start, stored.End = keys.GetOwnerSpan(stored.Start, stored.End)", "")},
}
