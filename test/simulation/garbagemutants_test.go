package simulation

func init() { mutants = append(mutants, garbageMutants...) }

// garbageMutants remove the rules of the garbage queue.
var garbageMutants = []mutant{
	{"garbage-ignores-kept-location", simulationPackage, replace("store/writeop", "keepsLocation := len(location) > 0", "keepsLocation := false")},
	{"garbage-of-failed-condition", simulationPackage, replace("store/apply", "\tfor index := range mutations {",
		"if result.Code != 0 && writes[0].EnqueuePrevious && len(e.Previous) > 0 {\n"+
			"b.applyMutation(&writeop.Mutation{Keyspace: keys.Garbage, Suffix: keys.AppendGarbageSuffix(nil, keys.GetVersion(e.Previous)), "+
			"Body: keys.AppendGarbageValue(nil, e.Previous, entry.evaluation.UnixNanoseconds)})\n}\nfor index := range mutations {")},
	{"garbage-needs-another-reason-to-read", simulationPackage, replace("store/writeop", "write.IfAbsent || copiesPrevious", "write.IfAbsent || write.ReturnPrevious")},
	{"garbage-key-has-no-version", simulationPackage, replace("base/keys", "AppendUint64(buffer, revision)", "AppendUint64(buffer, 0*revision)")},
	{"garbage-is-not-in-snapshots", simulationPackage, replace("store/apply", "remainingSpans: GetSpans(state.Range)", "remainingSpans: GetSpans(state.Range)[:1]")},
	{"garbage-page-ignores-range-end", simulationPackage, replace("store/apply", ".GetBound(rangeEnd)", ".GetBound([]byte(keys.UserEnd))")},
	{"garbage-flag-is-not-forwarded", simulationPackage, replace("store/writeop", ", EnqueuePrevious: p.EnqueuePrevious,", ",")},
	{"garbage-acknowledgement-is-a-delete", simulationPackage, replace("store/writeop",
		"e.addMutation(Mutation{Keyspace: queue, Suffix: suffix, IsDelete: true})",
		"e.addMutation(Mutation{Keyspace: queue, Suffix: suffix, IsDelete: true})\ne.addMutation(Mutation{Keyspace: keys.Objects, IsDelete: true})")},
	{"garbage-acknowledgement-hides-failure", "internal/cache", replace("cache", "reply = c.failure\n", "")},
	{"garbage-survives-snapshot", statePackage, replace("store/apply:ingest", "getStoredSpans(span)", "getStoredSpans(span)[:1]")},
	{"garbage-survives-replica", statePackage, replace("store/apply:deleteKeys", "range GetSpans(d)", "range GetSpans(d)[:1]")},
	{"garbage-is-not-verified", statePackage, replace("store/apply", "range GetSpans(s.state.Range)", "range GetSpans(s.state.Range)[:1]")},
	{"garbage-damage-has-no-owner", scenariosPackage, replace("store/apply", "stored.Start, stored.End = keys.GetOwnerSpan(stored.Start, stored.End)", "")},
}
