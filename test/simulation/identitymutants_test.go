package simulation

import "slices"

const (
	transportPackage = "internal/net/transport"
	memberPackage    = "internal/control/member"
)

func init() { mutants = append(mutants, identityMutants...) }

// identityMutants remove the rules that keep clusters apart, and those that lead a process back to its own.
var identityMutants = []mutant{
	{"connection-to-any-cluster", simulationPackage, replace("base/event", "expected.ClusterID != actual.ClusterID:", "false:")},
	{"only-first-loop-of-cache-is-bound", simulationPackage, slices.Concat(
		replace("cache", "w.loop.SetIdentity(event.Identity{ClusterID: clusterID})", ""),
		replace("cache", "w.loop.SetIdentity(identity)", ""))},
	{"loops-of-cache-are-bound-by-their-grant", "internal/cache", replace("cache", "w.loop.SetIdentity(event.Identity{ClusterID: clusterID})", "")},
	{"cluster-id-flag-is-ignored", simulationPackage, replace("control/member", "if l.config.ClusterID != 0 {", "if false {")},
	{"connection-to-any-node", scenariosPackage, replace("base/event", "expected.NodeID != actual.NodeID:", "false:")},
	{"cache-without-cluster-admits-requests", scenariosPackage, replace("cache", "case w.getClusterID() == 0:", "case false:")},
	{"cell-ignores-join-addresses", scenariosPackage, replace("control/controller", " c.term.JoinAddresses,", "")},
	{"first-answer-chooses-cluster", memberPackage, replace("net/rpc", "addressCount := pendingCount", "addressCount := 0")},
	{"silent-address-stays-first", memberPackage, replace("control/member", ", failedAt: c.failedAt}", "}")},
	{"new-identity-keeps-connections", transportPackage, replace("net/transport", "\t\t\tc.enforceBinding()\n", "")},
	{"new-identity-misses-handshake", transportPackage, replace("net/transport:attach", "\tc.enforceBinding()\n", "")},
	{"connection-without-clusters-survives", transportPackage, replace("base/event", "if b.Acceptor.ClusterID == 0 {", "if false {")},
	{"page-token-of-any-cluster", "internal/cache/pagetoken", replace("cache/pagetoken", "issuerID != clusterID", "false")},
	{"client-is-not-bound", "client", replace("client/clientcore", "event.Identity{ClusterID: config.ClusterID}", "event.Identity{}")},
	{"client-discovers-once", "client", replace("client/clientcore", "\t\tw.refreshSeeds()\n", "")},
}
