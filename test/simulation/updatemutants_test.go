package simulation

func init() { mutants = append(mutants, updateMutants...) }

// updateMutants remove the rules of Update, of revisions and of the conditions of version 5.
var updateMutants = []mutant{
	{"update-announces-another-key", simulationPackage, replace("store/writeop", "keys.Hash(u.Key))", "1+keys.Hash(u.Key))")},
	{"update-keeps-revision", simulationPackage, replace("store/writeop", "current.Version, Revision: e.takeVersion()", "current.Version, Revision: current.Revision")},
	{"update-takes-version", simulationPackage, replace("store/writeop", "Version: current.Version, Revision: e.takeVersion()", "Version: e.takeVersion()")},
	{"update-is-cached-as-missing", simulationPackage, replace("store/writeop", "return append(buffer, result.Previous...), true", "return buffer, true")},
	{"update-enqueues-by-version", simulationPackage, replace("store/writeop", "e.arena, keys.GetRevision(removed)", "e.arena, keys.GetVersion(removed)")},
	{"revision-condition-is-ignored", simulationPackage, replace("store/writeop", "arguments.IfRevision != keys.GetRevision(previous)", "false")},
	{"reason-is-not-in-deduplication-record", simulationPackage, replace("store/dedup", "Reason: r.reason, ", "")},
	{"reason-is-not-gated", scenariosPackage, replace("store/writeop", "e.RangeVersion >= clusterversion.V5", "e.RangeVersion >= clusterversion.V4")},
	{"update-ignores-metadata-limit", scenariosPackage, replace("store/writeop", "merged.UserMetadata) != nil", "nil) != nil")},
	{"client-sends-new-field-to-old-cache", scenariosPackage, replace("client/clientcore", "case c.peer.GetVersion() < o.minVersion:", "case false:")},
}
