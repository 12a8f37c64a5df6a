# One broken link kept a range frozen

**Found by** an independent model-run test of the core.

**How it showed.** The link between stores A and B failed during a merge. A led the left range, and B the right one and the controller. The right range
served nothing until the link returned, although both ranges had a leader and a majority.

**Cause.** Only the left leader can commit or abort a merge. Only the controller and the right leader ask it to, and both were on B.

**Fix.** The leader of a range that has been frozen for 2 s hands it to another voter if it does not reach the left leader. The successor asks that leader, sees
the abort in its own left replica, and unfreezes the range. It is chosen at random, so that two of five voters that both miss the left leader do not keep the range between them.

Letting the followers send the requests was rejected on paper. It needs a timer in each of them, and a second request that carries the abort to the right leader.

**Cost.** The range is still frozen for about 5 s. While the left range has no leader at all, the frozen one changes its leader every 2 s.

**Test.** `TestBrokenLinkBetweenTheLeadersLeavesNoRangeFrozen`.
