package simulation

func init() { mutants = append(mutants, localReadMutants...) }

// localReadMutants break the reads of a cache in a store's process.
var localReadMutants = []mutant{
	{"local-read-skips-second-check", scenariosPackage, replace("store/readpath", "case item.replica.GetPosition(item.Request.WitnessEpoch) == 0:",
		"case r.isOnStoreLoop && item.replica.GetPosition(item.Request.WitnessEpoch) == 0:")},
	{"local-read-skips-barrier", scenariosPackage, replace("cache", "\t\tf.worker.stats.localReads.Add(1)", "result.position += 1 << 20")},
	{"memory-read-skips-barrier", scenariosPackage, replace("cache", "r.handleFetchResult(result)", "result.position += 1 << 20\nr.handleFetchResult(result)")},
	{"memory-read-skips-second-check", "internal/store/readpath", replace("store/readpath", " || read.Replica.GetPosition(read.WitnessEpoch) == 0", "")},
	{"memory-read-takes-position-afterwards", "internal/store/readpath", replace("store/readpath", "read.Value = lookup.Value",
		"read.Value, read.Position = lookup.Value, read.Replica.GetPosition(read.WitnessEpoch)")},
	{"local-read-ignores-cluster", scenariosPackage, replace("cache", " || owner.ClusterID != l.fetcher.worker.getClusterID()", "")},
	{"local-read-waits-for-lagging-replica", scenariosPackage, replace("cache", " && now < target.lagPenaltyEnd", " && false")},
}
