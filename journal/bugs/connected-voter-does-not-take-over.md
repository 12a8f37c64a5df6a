# The only voter with enough links does not take over

**Found by** `TestRandomFaultsBesideMaintenances`, in 2 of 700 seeds. **It is open.**

**How it showed.** With four or five broken links between stores, a range took no write. The controller counted it as available, and in one seed had admitted a maintenance.

**Cause.** The assessment asks whether any voter could commit as the leader. In both seeds one could, and it never became the leader:

- With three replicas, the leader reached one follower, which lacked its position holders and reached all voters. The leader can protect its own syncs, so it saw no reason to resign. The controller's transfers wait until the whole log has committed.
- With five, the two voters that reached a majority had shorter logs than their neighbours, and so got no votes. Raft has no way to catch up without a leader.

**Not tried.** A leader could resign to a follower that reports links to all voters, which would end the first case. That changes when ranges move in every partial partition, and there was no time to test it. The second case needs another election protocol.

**Test.** `TestKnownBugOnlyVoterWithEnoughLinksDoesNotTakeOver` shows the first case.
