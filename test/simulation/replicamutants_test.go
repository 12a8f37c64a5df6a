package simulation

func init() { mutants = append(mutants, replicaMutants...) }

var replicaMutants = []mutant{
	{"admin-requests-starve-writes", scenariosPackage, replace("store/applied.go", "s.proposer.proposeWrites(r.leader)", "")},
	{"action-aliases-log", "internal/store/replica", replace("store/replica/actionqueue.go", "return q.entries[len(q.entries)-len(entries):]", "return entries")},
	{"recovering-replica-receives", "internal/store/replica", replace("store/replica/message.go", "\tcase !r.IsServing():\n", "")},
}
