package simulation

func init() { mutants = append(mutants, replicaMutants...) }

var replicaMutants = []mutant{
	{"admin-requests-starve-writes", scenariosPackage, replace("store", "f.proposer.proposeWrites(r.leader)", "")},
	{"action-aliases-log", "internal/store/replica", replace("store/replica", "return q.entries[len(q.entries)-len(entries):]", "return entries")},
	{"entry-is-reused-within-a-batch", "internal/store/replica", replace("store/replica", "p.retired, p.byteCount = append(p.retired, buffer),", "p.aged, p.byteCount = append(p.aged, buffer),")},
	{"stopped-replica-retires-entries", "internal/store/replica", replace("store/replica", "afterIndex < index && !r.IsStopped()", "afterIndex < index")},
	{"unapplied-entry-is-reused", scenariosPackage, replace("store/replica", "r.log.GetEntries(afterIndex, index) {", "r.log.GetEntriesAfter(afterIndex) {")},
	{"recovering-replica-receives", "internal/store/replica", replace("store/replica", "\tcase !r.IsServing():\n", "")},
}
