package simulation

import "slices"

func init() { mutants = append(mutants, leaseMutants...) }

// leaseMutants remove the rules of cache registrations and of revocation without a wait.
var leaseMutants = []mutant{
	{"revocation-without-confirmations", simulationPackage, replace("control/controller", " && v.members.registry.haveAllConfirmed(n)", "")},
	{"witness-answers-for-released-id", simulationPackage,
		replace("witness", "\tn.setID(0)\n\tif err := n.identity.Reset(); err != nil {", "\tif err := error(nil); err != nil {")},
	{"roster-before-intent-confirms", simulationPackage, replace("control/controller", "n.intentVersion = v.members.record.Version", "n.intentVersion = v.members.record.Version - 1")},
	{"cancelled-revocation-ends-the-next", simulationPackage, replace("control/controller", "n.intentVersion == awaitedVersion", "awaitedVersion > 0")},
	{"cancelled-revocation-finishes", simulationPackage, replace("control/controller", "n.IsRevoking && n.haveLeasesRunOut", "n.haveLeasesRunOut")},
	{"cache-roster-lists-revoking-witness", simulationPackage, replace("control/controller", "return !witness.IsRevoking", "return true")},
	{"store-roster-omits-revoking-witness", simulationPackage, replace("control/controller", "c.revoker.getStoreRoster()", "c.revoker.getCacheRoster()")},
	{"cache-lease-without-read-index", simulationPackage, replace("control/controller", "c.term.Range.ConfirmLeadership(func() { c.replyToHeartbeat(r, response) })",
		"if response.RegistrationId != 0 {\nc.replyToHeartbeat(r, response)\nreturn\n}\nc.term.Range.ConfirmLeadership(func() { c.replyToHeartbeat(r, response) })")},
	{"registration-is-not-committed", simulationPackage, replace("control/controller", "nil, m.registry.getRecords()", "nil, nil")},
	{"registration-is-per-address", simulationPackage, replace("control/controller", "\tif cache == nil {\n",
		"if cache == nil {\ng.registrations = slices.DeleteFunc(g.registrations, func(old *registration) bool { return old.Address == heartbeat.Node.Address })\n")},
	{"binding-of-another-kernel-ends-registration", simulationPackage, replace("control/controller", " && bytes.Equal(a.PortId, b.GetPortId())", " && !bytes.Equal(nil, b.GetPortId())")},
	{"earlier-binding-ends-registration", simulationPackage, replace("control/controller", "a.SinceBootNanoseconds < b.", "a.SinceBootNanoseconds != b.")},
	{"expiry-without-wait", simulationPackage, replace("control/controller", "g.members.cell.revoker.runAfterLeases(func() {", "g.members.cell.loop.Post(func() {")},
	{"expiring-registration-counts-as-confirmed", simulationPackage, replace("control/controller", "return cache.confirmedRosterVersion <", "return !cache.IsExpiring && cache.confirmedRosterVersion <")},
	{"expiring-registration-is-listed", simulationPackage, replace("control/controller", "\t\tif !cache.IsExpiring {\n", "{\n")},
	{"returned-cache-expires", simulationPackage, slices.Concat(
		replace("control/controller", " && cache.Id == expiringID", " && expiringID > 0"),
		replace("control/controller", "!cache.IsExpiring || ", ""))},
	{"witness-answers-ended-registration", simulationPackage, replace("witness", "if id == 0 || ", "if true || ")},
	{"second-witness-is-revoked-on-time", simulationPackage, replace("control/controller", "v.members.registry.findBlocker(n); blocker != nil", "v.members.registry.findBlocker(n); false")},
	{"registration-is-removed-on-time", simulationPackage, replace("control/controller", "!g.members.cell.revoker.mayQuorumAnswer(cache)", "true")},
	{"controller-waits-only-for-its-own-leases", simulationPackage, replace("control/controller", "max(own, earlier)", "own")},
	{"plan-runs-before-the-commit", scenariosPackage, replace("control/controller", "c.storage.runAfterCommits(executePlan)", "executePlan()")},
	{"deposed-controller-replaces-witnesses", simulationPackage, slices.Concat(
		replace("control/controller", "c.storage.runAfterCommits(executePlan)", "executePlan()"),
		replace("control/controller", "case !isLeaderConfirmed:", "case !isLeaderConfirmed && false:"))},
	{"unfenced-witness-acknowledges", simulationPackage, replace("control/controller", "unfenced.Ids = append(unfenced.Ids, id)", "")},
	{"fenced-witness-is-awaited", scenariosPackage, replace("witness", "counted := e.acknowledged | e.fenced", "counted := e.acknowledged")},
	{"revoked-witnesses-prove", scenariosPackage, replace("store/recovery", " && (proofCount > 0 || len(d.Witnesses) == 0)", "")},
	{"revoked-witnesses-are-waived-in-version-4", scenariosPackage, replace("store:waiveWitnesses", ">= clusterversion.V5", ">= clusterversion.V4")},
	{"revocation-acknowledges", simulationPackage, replace("witness", "acknowledgedCount >= min(routing.WitnessQuorum, routing.WitnessCount-revokedCount)",
		"acknowledgedCount+revokedCount >= routing.WitnessQuorum")},
	{"cache-ignores-its-lease", simulationPackage, replace("cache", "if !granted.lease.IsValid(sinceBoot, wallTime) {", "if !granted.lease.IsValid(sinceBoot, wallTime) && false {")},
	{"cache-ignores-roster", simulationPackage, replace("cache", " && !routing.IsRevoked(g.roster, witnessID)", "")},
	{"first-loop-confirms-roster", simulationPackage, replace("cache", "remainingCount := len(workers)", "remainingCount := 1")},
	{"release-keeps-grants", simulationPackage, replace("cache", "r.distributeGrant(grant{}, func() {", "r.loop.Post(func() {")},
	{"cache-does-not-register-with-other-cell", simulationPackage, slices.Concat(
		replace("cache", "r.grants.get(routing.GetIssuingCell(client.id))", "r.grants.get(r.cell)"),
		replace("cache", "= granted.registrationID", "= 1 << 40"))},
}
