package simulation

func init() { mutants = append(mutants, lateWriteMutants...) }

// lateWriteMutants remove the rules by which a read after the retry window tells the outcome of a write.
var lateWriteMutants = []mutant{
	{"tag-needs-no-renewal", scenariosPackage, replace("witness/renewal.go", "sinceBoot-state.renewedAt >= RenewalTimeout", "false")},
	{"renewal-omits-pending-entries", "internal/witness", replace("witness/renewal.go", "if entry.isPending() {", "if false {")},
	{"late-write-needs-no-reservation", scenariosPackage, replace("store/latewrite.go", "return isNeeded", "return false")},
	{"reserved-position-stays-empty", scenariosPackage, replace("store/replica/leader.go", "\tl.fillReservedPosition()\n", "")},
	{"initialization-omits-reserved-position", scenariosPackage, replace("store/leadership.go", "l.GetReservedPosition()", "0")},
	{"read-index-passes-late-write", scenariosPackage, replace("store/latewrite.go", "return entry.index", "return 0")},
}
