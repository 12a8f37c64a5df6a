package simulation

func init() { mutants = append(mutants, pageMutants...) }

// pageMutants remove the rules that keep a cached page of a listing current.
var pageMutants = []mutant{
	{"cached-page-ignores-writes", simulationPackage, replace("storage/lsm", "e.prefixWatches.RecordBatch(batch)", "")},
	{"cached-page-ignores-installation", "internal/store/apply", replace("storage/lsm", "e.prefixWatches.EndAll()", "")},
	{"cached-page-ignores-deleted-span", "internal/store/apply", replace("storage", "if w.mayOverlap(span) {", "if w.mayOverlap(span) && false {")},
	{"cached-page-keeps-displaced-watch", "internal/store/apply", replace("storage", "slot.generation != watch.generation || ", "")},
	{"cached-page-divides-batch", "internal/store/apply", replace("net/listing:Resume", "p.countUsable(query, w.unchangedEnd)", "len(p.checkpoints)")},
	{"cached-page-ignores-range-end", "internal/store/apply", replace("net/listing", "storage.GetMinKey(query.End, unchangedEnd)", "unchangedEnd")},
}
