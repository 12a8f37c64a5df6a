package simulation

func init() { mutants = append(mutants, localReadMutants...) }

// localReadMutants break the reads of a cache in a store's process.
var localReadMutants = []mutant{
	{"local-read-skips-second-check", scenariosPackage, replace("store/readpath", "case item.replica.GetPosition(item.Request.WitnessEpoch) == 0:",
		"case r.isOnStoreLoop && item.replica.GetPosition(item.Request.WitnessEpoch) == 0:")},
	{"local-read-skips-barrier", scenariosPackage, replace("cache", "\t\tf.worker.stats.localReads.Add(1)", "result.position += 1 << 20")},
	{"local-read-ignores-cluster", scenariosPackage, replace("cache", " || owner.ClusterID != l.fetcher.worker.getClusterID()", "")},
	{"local-read-waits-for-lagging-replica", scenariosPackage, replace("cache", " && now < target.lagPenaltyEnd", " && false")},
}
