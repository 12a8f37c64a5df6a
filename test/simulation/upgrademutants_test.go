package simulation

// upgradeMutants remove the rules that keep two releases from misreading each other.
var upgradeMutants = []mutant{
	{"entries-precede-the-disk-format", scenariosPackage, replace("store", "!s.identity.adoptClusterVersion(clusterversion.Decode(batch.ClusterVersion))", "clusterversion.Decode(batch.ClusterVersion) == 0")},
	{"ranges-of-two-versions-merge", "internal/base/routing", replace("base/routing", "left.StateMachineVersion == right.StateMachineVersion && ", "")},
	{"unknown-entry-is-applied", statePackage, replace("store/apply", "cmp.Or(command.CheckKnownFields(), ", "cmp.Or(")},
	{"old-node-stays-connected", "internal/net/transport", replace("base/event", "peerVersion < i.ClusterVersion", "false")},
	{"delayed-setting-applies", scenariosPackage, replace("control/controller", "expectedRevision != c.settings.GetRevision()", "false")},
}

func init() { mutants = append(mutants, upgradeMutants...) }
