package simulation

func init() { mutants = append(mutants, holderMutants...) }

// holderMutants remove the rules of position holders.
var holderMutants = []mutant{
	{"unprotected-majority-commits", scenariosPackage, replace("store/raft", "member.protectedIndex >= index || isUnanimous", "true || isUnanimous")},
	{"unanimity-needs-protection", scenariosPackage, replace("store/raft", "n.hasUnprotectedMember && n.isUnanimous(index)", "false")},
	{"unprotected-majority-elects", scenariosPackage, replace("store/raft", "voter.hasProtectedVote || !grant.IsUnprotected", "true")},
	{"vote-for-other-position-counts", raftPackage, replace("store/raft", "grant.Position != 0 &&", "false &&")},
	{"protection-is-requested-once", raftPackage, replace("store/raft", " || n.lacksProtection(follower)", "")},
	{"earlier-release-is-asked-for-protection", raftPackage, replace("store/raft", "n.needsProtection && follower.hasSentUnprotected", "n.needsProtection")},
	{"own-sync-is-protected", scenariosPackage, replace("store/replica", " || message.Type == raft.MsgSynced", "")},
	{"slow-voter-is-awaited", scenariosPackage, replace("store/replica", "\t\tl.startProtectionTimer()\n", "")},
	{"unprotected-leader-keeps-range", scenariosPackage, replace("store/replica", "cause == stallHolders &&", "false &&")},
	{"absence-among-protected-voters", scenariosPackage, replace("store/replica", " && r.hasVoterWithoutHolders()", "")},
	{"holder-acknowledges-before-sync", scenariosPackage, replace("store", "h.log.runAfterSync(reply)", "reply()")},
	{"checkpoint-omits-holders", "internal/store/raftlog", replace("store/raftlog", "if s.positionHolders != nil {", "if false {")},
	{"proven-disk-needs-no-term", scenariosPackage, replace("store/recovery", "isDiskProven && !answers.hasQuorums(v.configurations)", "false")},
	{"proven-disk-needs-witnesses", scenariosPackage, replace("store/recovery", "len(v.timedOut) > 0 && !isDiskProven", "len(v.timedOut) > 0")},
	{"position-precedes-check-by-holders", scenariosPackage, replace("store/recovery", "c.isDiskVerified && c.IsChecked()", "c.isDiskVerified")},
	{"every-sync-is-protected", scenariosPackage, replace("store/recovery", "!p.isEnabled() || sequence <= p.protectedSequence", "true")},
	{"holder-gets-position-before-check", recoveryPackage, replace("store/recovery", "h.hasResponded && p.config.CanAdvertisePosition()", "h.hasResponded")},
	{"position-of-holder-is-not-checked", recoveryPackage, replace("store/recovery", "!p.config.CheckDurablePosition(response.DurablePosition, h.member.Address)", "false")},
	{"minority-of-holders-protects", recoveryPackage, replace("store/recovery", "return t.HasMajority() ||", "return 2*(t.Responded+1) > t.Total ||")},
	{"retired-holder-protects", recoveryPackage, replace("store/recovery", "if hasResponded(h) {", "if hasResponded(h) || h.isRetired {")},
	{"retired-holder-is-awaited", scenariosPackage, replace("store/recovery", "h.isRetired || slices", "slices")},
	{"dead-holder-stays-after-repair", scenariosPackage, replace("control/controller:getPositionHolderChange", "c.scheduler.isFullyReplicated()", "false")},
	{"lost-holder-checks-disk", recoveryPackage, replace("store/recovery", "return t.HasMajority() ||", "return 2*(t.Responded+t.Lost) > t.Total ||")},
	{"minority-of-holders-proves-disk", recoveryPackage, replace("store/recovery", "= true, hasMajority", "= true, true")},
	{"unproven-store-keeps-holders", recoveryPackage, replace("store/recovery", "!hasMajority && len(p.current) > 0", "false")},
	{"previous-holders-are-not-told", recoveryPackage, replace("store/recovery", " && p.countResponses(p.previous, hasResponded).HasQuorum()", "")},
	{"recovering-store-takes-holders", recoveryPackage, replace("store/recovery", " || needsRecovery && !hasRecovered()", "")},
	{"log-covers-term-of-fence", recoveryPackage, replace("store/recovery", " && lastPosition.Term() >= c.Term", "")},
	{"store-without-replica-gets-holders", scenariosPackage, replace("control/controller", "if a.hasReportedAllRanges(store) {", "if true {")},
	{"dead-store-becomes-holder", scenariosPackage, replace("control/controller", " || (!isUsable(n) || n.isInMaintenance) && !slices.Contains(currentIDs, n.Id)", "")},
	{"holder-shares-machine", cellControllerPackage, replace("control/controller", "n.Node.Machine == last.Node.Machine || ", "")},
	{"zone-has-majority-of-holders", cellControllerPackage, replace("control/controller", "zoneCounts[n.Node.Zone] == maxHoldersPerZone", "false")},
}
