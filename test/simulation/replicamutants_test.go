package simulation

func init() { mutants = append(mutants, replicaMutants...) }

var replicaMutants = []mutant{
	{"admin-requests-starve-writes", scenariosPackage, replace("store", "s.proposer.proposeWrites(r.leader)", "")},
	{"action-aliases-log", "internal/store/replica", replace("store/replica", "return q.entries[len(q.entries)-len(entries):]", "return entries")},
	{"recovering-replica-receives", "internal/store/replica", replace("store/replica", "\tcase !r.IsServing():\n", "")},
}
