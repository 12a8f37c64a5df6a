package simulation

func init() { mutants = append(mutants, salvageMutants...) }

const salvagePackage = "test/salvage"

// salvageMutants remove the rules that make a salvage exact, or that keep it from dropping a write.
var salvageMutants = []mutant{
	{"salvage-always-elects", salvagePackage, replace("store/salvage", "if hasAllVoters {", "if true {")},
	{"salvage-never-elects", salvagePackage, replace("store/salvage", "if hasAllVoters {", "if false {")},
	{"salvage-trusts-a-majority", scenariosPackage, replace("store/salvage", "wholeCount < voterCount ||", "2*wholeCount <= voterCount ||")},
	{"salvage-commits-on-one-disk", salvagePackage, replace("store/salvage", "routing.HasQuorum(d, hasEnd)", "slices.ContainsFunc(d.Replicas, hasEnd)")},
	{"salvage-counts-acknowledgement-of-other-term", scenariosPackage, replace("store/salvage", " && l.acknowledged[member.Id].Term() == end.Term()", "")},
	{"salvage-counts-entry-synced-in-later-term", "internal/store/raftlog", replace("store/raftlog", " && g.positions[count-1].Term() == g.hardState.Term", "")},
	{"salvage-keeps-positions-across-lost-frame", "internal/store/raftlog", replace("store/raftlog", "group.positions, group.hardState = nil, ", "group.hardState = ")},
	{"salvage-follows-any-term", salvagePackage, replace("store/salvage", "previous == applied && prefix.contains(first)", "previous >= applied && prefix.contains(first)")},
	{"salvage-ignores-position", scenariosPackage, replace("store/salvage", "cmp.Compare(state.AppliedPosition, position)", "0")},
	{"salvage-ignores-generation", salvagePackage, replace("store/salvage", "cmp.Compare(state.Range.Generation, generation)", "0")},
	{"salvage-trusts-a-damaged-log", scenariosPackage, replace("store/salvage", "cmp.Or(d.damage, err, d.checkLog())", "cmp.Or(d.damage, err)")},
	{"salvage-trusts-a-log-that-a-peer-exposes", scenariosPackage, replace("store/salvage", "d.damage == nil && d.log.IsOlderThanSeenBy", "false && d.log.IsOlderThanSeenBy")},
	{"salvage-trusts-a-destroyed-replica", scenariosPackage, replace("store/salvage", " && voter.summary.Tombstones[d.RangeId] < member.Id", "")},
	{"salvage-calls-a-lagging-state-current", scenariosPackage, replace("store/salvage", "selected.state.AppliedPosition < uint64(last)", "false")},
	{"salvage-calls-a-frozen-range-current", scenariosPackage, replace("store/salvage", "if d.FrozenFor != nil && (", "if false && (")},
	{"salvage-exports-a-replica-without-keys", scenariosPackage, replace("store/salvage", "if c.state.LacksKeys {", "if false {")},
	{"salvage-hides-lost-garbage", scenariosPackage, replace("store/salvage", "c.lostQueueSpans = append(c.lostQueueSpans, apply.GetOwnerSpan(span))", "_ = span")},
	{"salvage-drops-the-tail", salvagePackage, replace("store/salvage", "return uint64(entry.Position) <= part.Position", "return true")},
	{"salvage-drops-the-log-of-a-later-range", scenariosPackage, replace("store/salvage", " && generation <= otherGeneration", " && generation+otherGeneration > 0")},
	{"salvage-repeats-the-log-of-an-earlier-range", salvagePackage, replace("store/salvage", "epoch >= witnessEpoch && ", "epoch >= witnessEpoch && false && ")},
	{"salvage-drops-entries-of-earlier-terms", salvagePackage, replace("store/salvage", " && previous < position && ", " && previous != 0 && ")},
	{"salvage-drops-records-without-a-range", salvagePackage, replace("store/salvage", "return []storedSpan{{Span: storage.Span{Start: []byte(keys.UserStart), End: storage.AllKeys.End}}}", "return nil")},
	{"salvage-drops-unlisted-files", salvagePackage, replace("store/salvage", "return visit(key, value, isDelete, nil)", "return nil")},
	{"salvage-drops-pages-around-damage", "internal/store/salvage", replace("store/salvage", "return visit(key, value, isDelete, spans[index].state)", "return nil")},
	{"salvage-drops-tables-of-format-1", salvagePackage, replace("store/salvage", "if err == nil { // Disk format 1", "if false { // Disk format 1")},
	{"salvage-repeats-superseded-objects", salvagePackage, replace("store/salvage", "write.Version != 0 && write.GetRevision() <=", "false && write.GetRevision() <=")},
	{"salvage-drops-updated-objects", "internal/store/salvage", replace("store/salvage", "write.GetRevision() <=", "write.Version <=")},
}
