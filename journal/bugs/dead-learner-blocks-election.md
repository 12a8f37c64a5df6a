# A dead learner kept three running voters from an election

**Found by** an independent model-run test of replication.

**How it showed.** A cell lost power while ranges were being copied to three new machines, and only the three old ones returned. The ranges with a learner stayed without a leader.

**Cause.** A store without its holders campaigns only if it can win unanimously. That test included the learners, and only a leader can remove one.

**Fix.** It tests the voters. The hand-off of a leader without holders uses the same function.

**Cost.** None.

**Test.** `TestDeadLearnerBlocksNoElectionOfAllVoters`.
