package simulation

// healthMutants remove the rules by which caches and witnesses rate themselves and find their controller.
var healthMutants = []mutant{
	{"cache-ignores-clock-ahead", scenariosPackage, replace("health", "sentAt.Sub(controllerTime) > maxClockOffset || ", "")},
	{"cache-ignores-clock-behind", scenariosPackage, replace("health", " || controllerTime.Sub(receivedAt) > maxClockOffset", "")},
	{"cache-with-fault-stays-listed", scenariosPackage, replace("control/controller", "cache.exclusion.IsActive() || len(cache.health.GetFaults()) > 0", "cache.exclusion.IsActive()")},
	{"search-awaits-silent-store", "internal/control/member", replace("control/member:callController", "if l.search != nil {", "if false {")},
	{"search-timeout-stays-short", "internal/control/member", replace("control/member", "+(l.loop.Now()-l.search.startedAt)/searchPingDivisor", "")},
	{"collector-probes-once", "internal/control/member", replace("control/member", "s.done != nil && s.loop.Now() < s.deadline", "false")},
}

func init() { mutants = append(mutants, healthMutants...) }
