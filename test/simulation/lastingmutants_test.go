package simulation

func init() { mutants = append(mutants, lastingMutants...) }

// lastingMutants keep every answer right, and let the cluster recover once its faults have ended.
var lastingMutants = []mutant{
	{"cache-ignores-round-trip", simulationPackage, replace("cache", "2 * r.peer.GetExtraDelay()", "0 * r.peer.GetExtraDelay()")},
	{"slow-disk-counts-as-stalled", simulationPackage, replace("health", "m.runningTicks >= stalledSyncTicks", "m.runningTicks >= stalledSyncTicks/2")},
	{"drain-of-a-cell-keeps-ranges", simulationPackage, replace("control/controller:finishDrain", ` || c.countRemainingRanges() > 0 || c.findDrainBlocker() != ""`, "")},
	{"cell-needs-the-root", simulationPackage, replace("control/controller", "c.restores.raiseRestoreVersion(body.RaiseRestoreVersion)",
		"if !c.rootClient.reachesRoot() {\nreturn\n}\nc.restores.raiseRestoreVersion(body.RaiseRestoreVersion)")},
	{"dead-voter-is-awaited", simulationPackage, replace("store/raft", "member.protectedIndex >= index || isUnanimous", "!member.hasSentUnprotected || isUnanimous")},
	{"assessment-ignores-revocations", simulationPackage, replace("control/placement", "return t.getNode(id).IsRevocationBlocked", "return false")},
	{"status-ignores-holders", simulationPackage, replace("control/placement:AssessPresentRange", "health := t.AssessRange(r, replicationFactor, isWorking)",
		"health := t.AssessRange(r, replicationFactor, isWorking)\nhealth.UnprotectedStore = 0")},
	{"maintenance-trusts-a-stopped-store", simulationPackage, replace("control/controller", "return n != nil && n.isWorking() && !n.diskFault.isActive", "return n != nil && !n.diskFault.isActive")},
	{"election-ignores-syncs", scenariosPackage, replace("store/replica", "return syncsPerElection * int(", "return 0 * int(")},
}
