package simulation

func init() { mutants = append(mutants, inheritanceMutants...) }

// inheritanceMutants remove the rules by which a cache entry survives a split.
var inheritanceMutants = []mutant{
	{"inheritance-ignores-bounds", scenariosPackage, replace("cache", " && r.check.bounds[index] <= r.candidate.position", " && index >= 0")},
	{"inheritance-from-one-witness", scenariosPackage, replace("cache", "if supportCount >= routing.WitnessQuorum {", "if supportCount >= 1 {")},
	{"inheritance-keeps-position", scenariosPackage, replace("cache", "Position: routing.InitialPosition,", "Position: r.candidate.position,")},
	{"inheritance-skips-tags", scenariosPackage, replace("cache", "lineage[index+1]", "r.target.tag")},
	{"lineage-outlasts-other-changes", "internal/base/routing", replace("base/routing", "return []Tag{GetTag(d)}",
		"return append(lineage[:max(0, len(lineage)-1)], GetTag(d))")},
	{"split-raises-no-barrier", "internal/witness", replace("witness", "max(s.splitPosition, s.getBound(keyHash))", "s.getBound(keyHash)")},
	{"uninitialized-ended-tag-answers", "internal/witness", replace("witness", "state == nil || !state.isInitialized", "state == nil")},
	{"history-omits-keys", simulationPackage, replace("witness", "true, history.keyHashes", "true, nil")},
	{"history-outlasts-its-term", scenariosPackage, replace("witness", " && !history.gate.isClosed", "")},
	{"history-outlasts-its-tag", "internal/witness", replace("witness", "case announcement.RaisesFloor || ", "case ")},
	{"history-serves-any-epoch", "internal/witness", replace("witness", " && history.witnessEpoch == tag.WitnessEpoch", "")},
}
