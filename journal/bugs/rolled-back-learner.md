# A voter that was rolled back to a learner lost a write

**Found by** an independent model-run test of the core.

**How it showed.** In a range of five replicas, a move promoted a learner, and a Put committed on it, the leader and one more voter. The leader was killed, and the other two
restarted from disks of before the promotion, which no running node noticed. The range elected a leader without the Put, and issued its version again.

**Cause.** A learner needs no evidence from every voter if a quorum has not seen it promoted. That quorum counted any answer. Here its only member that had taken part
in the promotion was the other old disk.

**Fix.** An answer counts for that quorum only if its replica has recovered: it is admitted, and its log has reached its floor. It then has every committed entry that it
ever acknowledged. Admission alone would not do, because the other old disk is admitted long before it has caught up. Without such a quorum, the learner follows the rule for voters.
The other quorums of answers, for a held vote and for a range that may have been superseded, count what a replica has, not what it lacks.

By reading, three replicas are affected too, after two moves and a rollback of a former voter. The same rule covers that, but attempts to set it up on real processes gave no verdict.

**Cost.** One optional field within wire format 4. Stores of the fourth release never set it, so during an upgrade a new learner follows the rule for voters. Beside a lost voter, that skips
terms and costs an election. Rebuilding a store with 23 small ranges took 5.6 and 5.7 s in such a cell, and at most 2 s after the upgrade.

Among voters of that release, a drain also waits while its upgraded target cannot reach the drained store.

**Tests.** `TestVoterThatIsRolledBackToALearnerLosesNoWrite`, `TestLearnerReplacesALostVoterAmongStoresOfAnEarlierRelease` and `recovery.TestEvaluate`.
