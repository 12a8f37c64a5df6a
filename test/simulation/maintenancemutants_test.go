package simulation

func init() { mutants = append(mutants, maintenanceMutants...) }

// maintenanceMutants remove the rules of "zephyr maintenance".
var maintenanceMutants = []mutant{
	{"maintenance-ignores-another", scenariosPackage, replace("control/controller", "(!n.mayHaveStopped && !n.isStopPending || k.isStopped(id))", "(!n.isStopPending || k.isStopped(id))")},
	{"maintenance-ignores-lag", scenariosPackage, replace("control/controller", "!slices.Contains(k.laggingIDs, id)", "true")},
	{"maintenance-ignores-voters", scenariosPackage, replace("control/controller", "case health.IsUnavailable || health.IsWaitingForVoter:", "case health.IsAtRisk:")},
	{"maintenance-ignores-witnesses", scenariosPackage, replace("control/controller", "len(listMissing(r.Witnesses)) < routing.WitnessQuorum", "0 < routing.WitnessQuorum")},
	{"maintenance-ignores-holders", scenariosPackage, replace("control/controller", "case health.UnprotectedStore != 0:", "case false:")},
	{"maintenance-ignores-links", scenariosPackage, replace("control/controller", "case health.IsDisconnected:", "case false:")},
	{"maintenance-ignores-pending-stops", scenariosPackage, replace("control/controller", "heartbeat.IsStopPending", "false")},
	{"maintenance-ignores-caches", scenariosPackage, replace("control/controller", "!slices.ContainsFunc(c.caches.caches, remains)", "remains == nil")},
	{"maintenance-is-not-persistent", scenariosPackage, replace("control/controller", "c.storage.commit(newRecord(maintenanceKey, record))", "_ = c")},
	{"maintenance-is-unknown-until-a-tick", scenariosPackage, replace("control/controller", "c.maintenance.applyWindows()", "c.caches.publishCell()")},
	{"maintenance-repairs", scenariosPackage, replace("control/controller", "n.repairHold.renew(now)", "")},
	{"maintenance-never-expires", scenariosPackage, replace("control/controller", "s.cell.uptime >= window.endsAt", "false")},
	{"maintenance-ends-without-restart", scenariosPackage, replace("control/controller", "n.startedAt != run.StartedUnixNanoseconds", "true")},
	{"maintenance-keeps-leaders", scenariosPackage, replace("control/placement", "leader.IsInMaintenance && leader.State == Draining || ", "")},
}
