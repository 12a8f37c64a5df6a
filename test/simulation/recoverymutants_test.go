package simulation

import "slices"

const (
	recoveryPackage = "internal/store/recovery"

	verdictFile, inquiryFile, collectorFile = "store/recovery/verdict.go", "store/recovery/inquiry.go", "store/recovery/collector.go"
	proofFile                               = "store/recovery/proof.go"
)

func init() { mutants = append(mutants, recoveryMutants...) }

// recoveryMutants remove the rules by which a restarted replica rejoins its range.
var recoveryMutants = []mutant{
	{"replica-needs-no-evidence", recoveryPackage, replace(verdictFile, "v.fence.IsAdmitted = v.fence.IsAdmitted && evidence != nil", "")},
	{"no-floor", scenariosPackage, replace(verdictFile, "v.fence.Floor = max(v.fence.Floor, routing.Position(evidence.LastPosition))", "")},
	{"campaign-below-floor", scenariosPackage, replace("store/replica/election.go", " && r.log.GetLastPosition() >= r.fence.Floor", "")},
	{"vote-below-floor", scenariosPackage, replace("store/replica/election.go", "request.Position < r.fence.Floor", "request.Position == 0")},
	{"vote-in-forgotten-term", scenariosPackage, replace("store/replica/election.go", "request.Term <= r.fence.Term", "false")},
	{"highest-term-is-not-adopted", scenariosPackage, replace("store/replica/replica.go", "r.raft.AdoptTerm(r.fence.Term)", "")},
	{"child-of-split-needs-no-evidence", scenariosPackage, replace("store/split.go", "s.getFenceOfNewReplica(childState.Range)", "parent.GetFence()")},
	{"snapshot-needs-no-evidence", scenariosPackage, replace("store/install.go", "\ts.replicas.reserve(d)\n", "s.replicas.reserve(d)\nfence.IsAdmitted = true\n")},
	{"uncommitted-configuration-is-ignored", recoveryPackage, replace(verdictFile, "configurations = append(configurations, d)", "")},
	{"uncommitted-split-is-ignored", recoveryPackage, replace(verdictFile, "slices.MinFunc(", "slices.MaxFunc(")},
	{"tombstone-is-a-position", recoveryPackage, replace(verdictFile, ".GetTombstone() >= replica.Id", ".GetTombstone() > replica.Id")},
	{"removed-candidate-is-ignored", recoveryPackage, replace(verdictFile, "laggingViews = append(laggingViews, view)", "")},
	{"only-known-voters-give-evidence", simulationPackage, replace(inquiryFile, "i != nil && i.isWaiting() && ", "false && ")},
	{"learner-needs-no-quorum", recoveryPackage, replace(verdictFile, "if isLearner && ", "if isLearner || ")},
	{"learner-sets-floor", recoveryPackage, replace(verdictFile, "if routing.IsVoter(routing.FindReplicaOnStore(view, replica.Store.Id)) {", "{")},
	{"loss-keeps-absent-voter-skipped", recoveryPackage, replace(verdictFile, "replica.IsAbsent && !needsAbsent", "replica.IsAbsent && (needsAbsent || true)")},

	{"answer-outlasts-a-boot", scenariosPackage, replace(collectorFile, "\t\tc.startRound()\n", "")},
	{"silent-voter-is-skipped-at-once", scenariosPackage, replace(collectorFile, "c.tickCount-s.answeredAt >= c.config.SkipTicks", "true")},
	{"silent-voter-is-never-skipped", scenariosPackage, replace(collectorFile, "c.tickCount-s.answeredAt >= c.config.SkipTicks", "false")},
	{"hung-voter-is-never-skipped", scenariosPackage, replace(inquiryFile, "c.evaluateAnswers(answers)", "evaluate(answers, c.getStoreState)")},
	{"hung-voter-is-always-silent", scenariosPackage, replace("store/recovery/stalledvoters.go", "if complete.fence.IsAdmitted && ", "if false && ")},
	{"empty-directory-is-not-a-loss", scenariosPackage, replace(collectorFile, "case s.isLost:", "case false:")},
	{"skip-ignores-witness-positions", scenariosPackage, replace(proofFile, "case a.position > reachable:", "case false:")},
	{"position-needs-checked-tag", scenariosPackage, replace("witness/tagset.go", "s.untagged.raise(announcement.RangeId, position)", "")},
	{"position-ends-with-its-tag", scenariosPackage, replace("witness/tagset.go", "s.untagged.raise(state.tag.RangeID, state.getBarrierBound(0))", "")},
	{"witness-restart-ends-veto", scenariosPackage, replace(proofFile, "if !a.isComplete {", "if true {")},
	{"restarted-witness-gives-proof", recoveryPackage, replace(proofFile, "case !a.isComplete:", "case false:")},
	{"revoked-witness-gives-proof", scenariosPackage, replace(proofFile, "case a.confirmedID != witness.Id:", "case false:")},
	{"skip-without-witness-quorum", scenariosPackage, replace(proofFile, "proofCount >= routing.WitnessQuorum", "proofCount+unconfirmedCount >= 1")},
	{"witnesses-learn-only-of-writes", scenariosPackage, replace("store/witnessing.go", "recovery.GetWitnesses(r.GetDescriptorBefore(action.Index))", "nil")},
	{"baseline-waits-for-tick", scenariosPackage, replace("store/witnessing.go", "s.tickBaselines() //", "//")},
	{"answer-starts-no-session", scenariosPackage, replace("witness/evidence.go", "\t\tn.startSession()\n", "")},
	{"vote-after-skip-counts-at-once", scenariosPackage, replace("store/recovery/vote.go", "if len(missing) == 0 {", "if len(missing) >= 0 {")},
	{"skip-leaves-out-no-term", scenariosPackage, replace(inquiryFile, "v.fence.Term += SkippedTermCount", "")},
	{"witnesses-are-not-awaited", scenariosPackage, replace(inquiryFile, " || !c.isDiskVerified", "")},
	{"unreachable-witness-verifies-disk", scenariosPackage, replace("store/recovery/verification.go", "failingCount == 0", "failingCount >= 0")},
	{"one-witness-verifies-disk", scenariosPackage, replace("store/recovery/verification.go", "(isVerifiedByStore ||", "(verifierCount > 0 || isVerifiedByStore ||")},
	{"verified-store-keeps-old-positions", scenariosPackage, replace(collectorFile, "NeedsAllDurablePositions: !c.isDiskVerified", "NeedsAllDurablePositions: false")},
	{"verifying-store-passes-on-no-positions", scenariosPackage, replace("store/evidence.go", "if request.NeedsAllDurablePositions {", "if false {")},
	{"unverified-store-advertises-position", scenariosPackage, replace("store/liveness/send.go", " && t.config.IsDiskVerified()", "")},
	{"store-of-other-cell-verifies-disk", scenariosPackage, replace("store/recovery/verification.go", "isSameCell := ", "isSameCell := s.storeID != 0 || ")},
	{"durable-position-waits-for-poll", scenariosPackage, replace("store/logwriter.go", "\t\tw.onDurablePosition()\n", "")},
	{"stopping-witness-saves-nothing", scenariosPackage, replace("witness/durablepositions.go", "\tn.durablePositions.save()\n", "done()\n")},
	{"witnesses-do-not-save-durable-positions", scenariosPackage, replace("witness/durablepositions.go", "identity.StoreDurablePositions = positions", "_ = positions")},
	{"witness-durable-positions-are-not-checked", scenariosPackage, replace(collectorFile, "!c.config.CheckDurablePosition(response.DurablePosition, s.getAddress())", "false")},
	{"no-old-disk-detection", scenariosPackage, replace("store/evidence.go", "isReached = s.log.file.HasReached(durablePosition);", "isReached = true;")},
	{"boot-of-old-image-condemns-current-disk", scenariosPackage, replace("store/liveness/receive.go", "heartbeat.ReceiverBootEpoch > bootEpoch &&", "")},
	{"boot-epoch-ignores-wall-time", "internal/store/raftlog", replace("store/raftlog/log.go", "uint64(max(0, nanoseconds))", "0")},
	{"batch-from-before-boot-counts", scenariosPackage, replace("store/liveness/receive.go", "batch.BootEpoch < p.bootEpoch", "false")},
	{"forgotten-acknowledgement-is-ignored", scenariosPackage, replace("store/replica/message.go", "case r.log.hasForgottenAcknowledgement(message):", "case false:")},
	{"heartbeat-commits-for-destroyed-voter", scenariosPackage, replace("store/replica/message.go", "\t\tmessage.Commit = 0\n", "")},
	{"forgotten-freeze-is-ignored", scenariosPackage, replace("store/applied.go", "if s.applier.isDeadlocked() {", "if false {")},
	{"diverged-replica-goes-on", scenariosPackage, replace("store/replica/message.go", "case r.log.isCommitContradicted(message):", "case false:")},
	{"declared-loss-outlasts-return", scenariosPackage, replace("store/peers.go", "s.withdrawDeclaredLoss(storeID)", "")},

	{"replica-is-destroyed-during-replay", scenariosPackage, replace("store/removal.go", " && !s.replicas.isReplaying()", "")},
	{"unclaimed-log-is-denied", scenariosPackage, replace("store/evidence.go", "case !s.replicas.hasUnclaimedLog(rangeID):", "case !s.replicas.isReplaying():")},
	{"checkpoint-drops-unclaimed-log", scenariosPackage, replace("store/logwriter.go", "w.replicas.listUnclaimedLogs()", "w.replicas.listUnclaimedLogs()[:0]")},
	{"unclaimed-log-gets-no-snapshot", scenariosPackage, replace(collectorFile, "i.replica.SendSnapshot(s.storeID)", "")},

	{"replay-discards-intact-disk", simulationPackage, slices.Concat(
		replace("store/removal.go", " && !s.replicas.isReplaying()", ""),
		replace("store/install.go", " || !isSameReplica && s.replicas.isReplaying()", ""),
		replace("store/applied.go", "if s.applier.isDeadlocked() {", "if s.applier.isDeadlocked() {\ns.retire(\"a merge lacks its frozen replica\")"))},
	{"outdated-descriptor-retires-only-copies", simulationPackage, slices.Concat(
		replace("base/routing/table.go", "|| !isWhole {", "|| !isWhole && false {"),
		replace("control/controller/coverage.go", "isConfirmed() bool {", "isConfirmed() bool {\nif v.isComplete() {\nreturn true\n}"),
		replace("store/replay.go", "return !r.NeedsSnapshot()", "return false"),
		replace("store/heartbeat.go", "s.mayHaveLastCopy()", "false"))},
	{"descriptor-names-no-pending-child", scenariosPackage, replace("store/replica/lastcopy.go", " || slices.Contains(d.PendingChildIds, child.RangeId)", "")},
	{"inapplicable-split-is-acknowledged", scenariosPackage, replace("store/replica/message.go", "r.omitInapplicableChange(message)", "")},
	{"unapplied-learner-blocks-campaign", scenariosPackage, replace("store/replica/configuration.go", "isSame = hasSameVoters", "")},
	{"new-voter-is-no-snapshot-source", scenariosPackage, replace("store/replica/import.go", "member.Id != r.id && ", "member.Id != r.id && d == r.GetDescriptor() && ")},
	{"descriptor-records-no-skip", scenariosPackage, replace("store/replica/rafthost.go", "r.recordSkip(entries)", "")},
	{"skip-waits-for-another-change", scenariosPackage, replace("store/replica/leader.go", "\tl.publishSkip()\n", "")},
	{"restart-forgets-skip", scenariosPackage, replace("store/replica/replica.go", "r.recordSkip(recovered.Entries)", "")},
	{"diverged-store-retires", scenariosPackage, replace("store/heartbeat.go", "s.mayHaveLastCopy()", "false")},

	{"broken-link-makes-voter-absent", scenariosPackage, replace("store/liveness/tracker.go", " || t.isLiveForAnotherPeer(p)", "")},
	{"merge-extends-no-fence", scenariosPackage, replace("store/replica/applied.go", "r.fence.ExtendTo(d)", "")},
	{"revoked-witnesses-stay", scenariosPackage, replace("store/replica/leader.go", "\tl.removeRevokedWitnesses()\n", "")},
	{"lost-recovery-witnesses-stay", scenariosPackage, replace("store/replica/witnessing.go", "witnesses = nil\n\t}", "witnesses = current\n}")},
	{"no-voter-is-absent", scenariosPackage, replace("store/replica/leader.go", "\tl.updateAbsences()\n", "")},
	{"absent-voter-acknowledges", scenariosPackage, replace("store/raft/leader.go", " && !n.host.IsIgnored(member.ID)", "")},
	{"absent-voter-votes", scenariosPackage, replace("store/raft/election.go", "if n.host.IsIgnored(voter.ID) {", "if false {")},
	{"absent-voter-counts-once-another-is-down", scenariosPackage, replace("store/replica/absence.go", "r.GetDescriptor(), r.env.IsLost)",
		"r.GetDescriptor(), func(store *wire.Member) bool { return r.env.IsLost(store) || !r.env.Peers.IsLive(store.Id) })")},
	{"absent-voter-never-counts", scenariosPackage, replace("store/replica/absence.go", " && !r.log.needsAbsentVoters(r.GetDescriptor(), r.env.IsLost)", "")},
	{"store-is-ready-while-absent", scenariosPackage, replace("store/store.go", " s.hasRecovered &&", "")},
}
