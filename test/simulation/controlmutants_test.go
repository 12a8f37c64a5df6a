package simulation

const cellControllerPackage = "internal/control/controller"

func init() { mutants = append(mutants, controlMutants...) }

// controlMutants remove the evidence that the controller needs before data is deleted.
var controlMutants = []mutant{
	{"booted-store-needs-no-controller", cellControllerPackage, replace("store/recovery/supersession.go", "return !routing.HasQuorum(", "return false && !routing.HasQuorum(")},
	{"superseded-replica-is-admitted", cellControllerPackage, replace("store/recovery/supersession.go", "return slices.ContainsFunc(", "return false && slices.ContainsFunc(")},
	{"outdated-descriptor-covers-its-keys", cellControllerPackage, replace("base/routing/table.go", "|| !isWhole {", "|| !isWhole && false {")},
	{"one-report-confirms-a-descriptor", cellControllerPackage, replace("control/controller/liveness.go", "c.coverage.isConfirmed()", "c.coverage.isComplete()")},
	{"drain-ends-at-a-count-of-zero", cellControllerPackage, replace("control/controller/drain.go", "response.Obstacle = t.findObstacle()", "")},
	{"drained-store-accepts-learners", cellControllerPackage, replace("store/heartbeat.go", "return s.reporter.isDraining &&", "return false &&")},
	{"recovery-fences-no-store", cellControllerPackage, replace("witness/fence.go", "if s.fence == nil {", "if true {")},
	{"recovery-keeps-tags", cellControllerPackage, replace("witness/fence.go", "s.tags.forgetAll()", "")},
	{"recovery-drops-the-log", cellControllerPackage, replace("store/recover.go", "r.execute(r.ForceCommit())", "")},
	{"any-node-takes-an-address", cellControllerPackage, replace("control/controller/addressclaim.go", "if !isValid {", "if false {")},
	{"damaged-stores-rebuild-together", cellControllerPackage, replace("control/controller/membership.go", `m.retire(n, "its data is damaged")`, "")},
	{"empty-directories-receive-majorities", cellControllerPackage, replace("control/placement/planner.go", "return len(listed) <= len(r.Stores)/2", "return len(listed) < 0")},
}
