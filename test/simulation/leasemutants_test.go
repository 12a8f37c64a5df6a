package simulation

import "slices"

const leasesFile, registryFile = "control/controller/leases.go", "control/controller/registry.go"
const fencingFile = "control/controller/fencing.go"

func init() { mutants = append(mutants, leaseMutants...) }

// leaseMutants remove the rules of cache registrations and of revocation without a wait.
var leaseMutants = []mutant{
	{"revocation-without-confirmations", simulationPackage, replace(leasesFile, " && m.registry.haveAllConfirmed(n)", "")},
	{"witness-answers-for-released-id", simulationPackage,
		replace("witness/node.go", "\tn.setID(0)\n\tif err := n.identity.Reset(); err != nil {", "\tif err := error(nil); err != nil {")},
	{"roster-before-intent-confirms", simulationPackage, replace(leasesFile, "n.intentVersion = m.record.Version", "n.intentVersion = m.record.Version - 1")},
	{"cancelled-revocation-ends-the-next", simulationPackage, replace(leasesFile, "n.intentVersion == awaitedVersion", "awaitedVersion > 0")},
	{"cancelled-revocation-finishes", simulationPackage, replace(fencingFile, "n.IsRevoking && n.haveLeasesRunOut", "n.haveLeasesRunOut")},
	{"cache-roster-lists-revoking-witness", simulationPackage, replace(leasesFile, "return !witness.IsRevoking", "return true")},
	{"store-roster-omits-revoking-witness", simulationPackage, replace("control/controller/membership.go", "m.getStoreRoster()", "m.getCacheRoster()")},
	{"cache-lease-without-read-index", simulationPackage, replace(leasesFile, "c.term.Range.ConfirmLeadership(func() { c.replyToHeartbeat(r, response) })",
		"if response.RegistrationId != 0 {\nc.replyToHeartbeat(r, response)\nreturn\n}\nc.term.Range.ConfirmLeadership(func() { c.replyToHeartbeat(r, response) })")},
	{"registration-is-not-committed", simulationPackage, replace("control/controller/membership.go", "nil, m.registry.getRecords()", "nil, nil")},
	{"registration-is-per-address", simulationPackage, replace(registryFile, "\tif cache == nil {\n",
		"if cache == nil {\ng.registrations = slices.DeleteFunc(g.registrations, func(old *registration) bool { return old.Address == heartbeat.Node.Address })\n")},
	{"expiry-without-wait", simulationPackage, replace(registryFile, "g.members.runAfterLeases(func() {", "g.members.cell.loop.Post(func() {")},
	{"expiring-registration-counts-as-confirmed", simulationPackage, replace(fencingFile, "return cache.confirmedRosterVersion <", "return !cache.IsExpiring && cache.confirmedRosterVersion <")},
	{"expiring-registration-is-listed", simulationPackage, replace(registryFile, "\t\tif !cache.IsExpiring {\n", "{\n")},
	{"returned-cache-expires", simulationPackage, slices.Concat(
		replace(registryFile, " && cache.Id == expiringID", " && expiringID > 0"),
		replace(fencingFile, "!cache.IsExpiring || ", ""))},
	{"witness-answers-ended-registration", simulationPackage, replace("witness/server.go", "if id == 0 || ", "if true || ")},
	{"second-witness-is-revoked-on-time", simulationPackage, replace(fencingFile, "m.registry.findBlocker(n); blocker != nil", "m.registry.findBlocker(n); false")},
	{"registration-is-removed-on-time", simulationPackage, replace(registryFile, "!g.members.mayQuorumAnswer(cache)", "true")},
	{"controller-waits-only-for-its-own-leases", simulationPackage, replace(leasesFile, "max(own, earlier)", "own")},
	{"plan-runs-before-the-commit", simulationPackage, replace("control/controller/scheduler.go", "c.storage.runAfterCommits(executePlan)", "executePlan()")},
	{"revocation-acknowledges", simulationPackage, replace("witness/gate.go", "acknowledgedCount >= min(routing.WitnessQuorum, routing.WitnessCount-revokedCount)",
		"acknowledgedCount+revokedCount >= routing.WitnessQuorum")},
	{"cache-ignores-its-lease", simulationPackage, replace("cache/checker.go", "if !granted.lease.IsValid(sinceBoot, wallTime) {", "if !granted.lease.IsValid(sinceBoot, wallTime) && false {")},
	{"cache-ignores-roster", simulationPackage, replace("cache/grant.go", " && !routing.IsRevoked(g.roster, witnessID)", "")},
	{"first-loop-confirms-roster", simulationPackage, replace("cache/worker.go", "remainingCount := len(workers)", "remainingCount := 1")},
	{"release-keeps-grants", simulationPackage, replace("cache/registration.go", "r.distributeGrant(grant{}, func() {", "r.loop.Post(func() {")},
	{"cache-does-not-register-with-other-cell", simulationPackage, slices.Concat(
		replace("cache/router.go", "r.grants.get(routing.GetIssuingCell(client.id))", "r.grants.get(r.cell)"),
		replace("cache/checker.go", "= granted.registrationID", "= 1 << 40"))},
}
