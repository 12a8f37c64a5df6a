package simulation

func init() { mutants = append(mutants, lateWriteMutants...) }

// lateWriteMutants remove the rules by which a read after the retry window tells the outcome of a write.
var lateWriteMutants = []mutant{
	{"tag-needs-no-renewal", scenariosPackage, replace("witness", "sinceBoot-state.renewedAt >= RenewalTimeout", "false")},
	{"renewal-omits-pending-entries", "internal/witness", replace("witness", "if entry.isPending() {", "if false {")},
	{"late-write-needs-no-reservation", scenariosPackage, replace("store", "return isNeeded", "return false")},
	{"reserved-position-stays-empty", scenariosPackage, replace("store/replica", "\tl.fillReservedPosition()\n", "")},
	{"initialization-omits-reserved-position", scenariosPackage, replace("store", "l.GetReservedPosition()", "0")},
	{"read-index-passes-late-write", scenariosPackage, replace("store", "return entry.index", "return 0")},
}
