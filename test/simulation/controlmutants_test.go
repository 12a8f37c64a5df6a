package simulation

const cellControllerPackage = "internal/control/controller"

func init() { mutants = append(mutants, controlMutants...) }

// controlMutants remove the evidence that the controller needs before data is deleted.
var controlMutants = []mutant{
	{"booted-store-needs-no-controller", cellControllerPackage, replace("store/recovery:mayBeSuperseded", "return !routing.HasQuorum(", "return false && !routing.HasQuorum(")},
	{"superseded-replica-is-admitted", cellControllerPackage, replace("store/recovery:mayBeSuperseded", "return slices.ContainsFunc(", "return false && slices.ContainsFunc(")},
	{"outdated-descriptor-covers-its-keys", cellControllerPackage, replace("base/routing", "|| !isWhole {", "|| !isWhole && false {")},
	{"one-report-confirms-a-descriptor", cellControllerPackage, replace("control/controller:isNeeded", "c.coverage.isConfirmed()", "c.coverage.isComplete()")},
	{"drain-ends-at-a-count-of-zero", cellControllerPackage, replace("control/controller", "response.Obstacle = t.findObstacle()", "")},
	{"drained-store-accepts-learners", cellControllerPackage, replace("store", "return i.reporter.isDraining &&", "return false &&")},
	{"recovery-fences-no-store", cellControllerPackage, replace("witness", "if s.fence == nil {", "if true {")},
	{"recovery-keeps-tags", cellControllerPackage, replace("witness:adoptFence", "s.tags.forgetAll()", "")},
	{"recovery-drops-the-log", cellControllerPackage, replace("store", "r.execute(r.ForceCommit())", "")},
	{"old-range-has-skipped-versions", "internal/store", replace("store", "request.RestoreVersion+maxGapCount*recoveryVersionGap", "0")},
	{"merge-of-an-old-range-is-forgotten", cellControllerPackage, replace("control/controller", "if generation > s.cell.members.record.MaxMergedGeneration {", "if generation > max(s.cell.members.record.MaxMergedGeneration, routing.RecoveryGenerationGap) {")},
	{"migration-is-known-only-to-the-root", cellControllerPackage, replace("control/controller", "l.lookUpMissingRoute(rangeID, span)", "")},
	{"any-node-takes-an-address", cellControllerPackage, replace("control/controller", "if !isValid {", "if false {")},
	{"damaged-stores-rebuild-together", cellControllerPackage, replace("control/controller", `c.members.retire(n, "its data is damaged")`, "")},
	{"empty-directories-receive-majorities", cellControllerPackage, replace("control/placement", "return len(listed) <= len(r.Stores)/2", "return len(listed) < 0")},
}
