# The controller repeated an impossible hand-off without end

**Found by** an independent model-run test of partial partitions.

**How it showed.** One link between two of three machines failed. The controller decided that one store must lead no range, but 3 or 4 of 12 stayed there, and failed through the other machine's cache for as long as the link was down. The events showed five transfers per range and second, none of which happened.

**Cause.** The planner does not know the links between stores, and always chose the least loaded successor, which was behind the broken link. The leader ignores a transfer to a store that it cannot reach. The hand-off before the move of a draining leader had the same mistake.

**Fix.** The controller remembers the successors that it has proposed to the current leader, and the eligible ones take turns.

**Rejected.** Letting the leader choose another successor would also redirect transfers for balance, and the leader does not know which stores are unfit to lead.

**Cost.** Each unreachable successor delays the hand-off by 200 ms.

**Test.** `TestHandOffTriesAnotherSuccessor`.
