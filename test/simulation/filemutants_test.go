package simulation

func init() { mutants = append(mutants, fileMutants...) }

// fileMutants remove the rules by which a store tells damaged files from intact ones.
var fileMutants = []mutant{
	{"state-checkpoint-is-ignored", scenariosPackage, replace("store/datadir", "!slices.Contains(checkpointIDs, d.CheckpointID)", "slices.Contains(checkpointIDs, 0)")},
	{"checkpoint-keeps-recovery-point", simulationPackage, replace("store", "checkpointIDs[len(checkpointIDs)-1]", "checkpointIDs[0]")},
	{"log-omits-state-generation", scenariosPackage, replace("store", "w.open.SetStateGeneration(generation)", "")},
	{"install-keeps-generation", scenariosPackage, replace("store", "generation > w.stateGeneration", "generation == 1 && w.stateGeneration == 0")},
	{"recovery-keeps-generation", scenariosPackage, replace("store:recoverRange", "m.machine.FlushGeneration()", "m.engine.Flush(0)")},
	{"checkpoint-omits-state-generation", "internal/store/raftlog", replace("store/raftlog", "batch.SetStateGeneration(s.stateGeneration)", "")},
	{"store-with-id-starts-without-log", scenariosPackage, replace("store/datadir", "storeID != 0 && len(checkpointIDs) == 0", "false")},
	{"identity-without-id-keeps-replicas", scenariosPackage, replace("store/datadir", "storeID == 0 && (len(d.Groups) > 0 || !d.IsEmpty())", "false")},
	{"format-1-state-may-be-empty", scenariosPackage, replace("store/datadir", "d.IsEmpty() && group.Base > routing.InitialPosition", "group == nil")},
	{"old-identity-keeps-incarnation", scenariosPackage, replace("store/datadir", "NodeId == 0 && len(names) > 0", "NodeId == 0 && len(names) < 0")},
	{"damaged-state-is-opened-for-writing", "internal/store/apply", replace("store/apply", "options.Metrics = true, nil", "options.Metrics = false, nil")},
	{"access-failure-is-damage", "internal/store/upgrade", replace("storage/diskerror", "hasErrno && errno != syscall.ENOENT", "hasErrno && errno == 0")},
	{"lack-of-descriptors-is-fatal", scenariosPackage, replace("storage/diskerror", "errors.Is(err, syscall.EMFILE) || ", "")},
	{"recovery-trusts-page-cache", "internal/store/raftlog", replace("store/raftlog", "\tframeOffset := ", "\tr.lastFrame = nil\n\tframeOffset := ")},
}
