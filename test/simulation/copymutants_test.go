package simulation

func init() { mutants = append(mutants, copyMutants...) }

// copyMutants remove the rules by which a snapshot survives a long copy, and repairs a replica.
var copyMutants = []mutant{
	{"lost-chunk-goes-unnoticed", scenariosPackage, replace("store/apply", "chunk.Index != w.chunkCount", "false")},
	{"received-requests-are-not-loaded", "internal/store/apply", replace("store/apply", "err := m.loadReceivedRequests(reader); err != nil", "err := error(nil); err != nil")},
	{"install-ignores-vacated-span", "internal/store/apply", replace("store/apply", "c.rangeID == descriptor.RangeId || c.span.Overlaps(span)", "c.rangeID == descriptor.RangeId || span.IsEmpty()")},
	{"log-tail-is-not-flushed", "internal/store/apply", replace("store/apply", "return t.machine.FlushGeneration()", "return nil")},
	{"log-tail-is-not-sent", scenariosPackage, replace("store/snapshot", "len(tail) < maxLogTailBytes", "len(tail) > maxLogTailBytes")},
	{"repair-moves-state-back", scenariosPackage, replace("store", "if position < r.GetApplied() {", "if false {")},
	{"repair-forgets-log", scenariosPackage, replace("store", ", Entries: log.GetEntriesAfter(log.GetBase().Index())", "")},
	{"repair-outlasts-quorum", scenariosPackage, replace("store", "len(p.listSources(r)) == 0 || ", "")},
}
