# A drain waits while the link between two other stores is broken

**Found by** a model-run test of a lead about unreachable targets.

**How it shows.** With 4 or 5 stores on real processes and one link cut, the drain of a third store had not ended after 70 s. `status` showed under-replicated ranges. No put took a second, and the drain ended within a second of the link's return.

**Cause.** The planner knows no links. A leader cannot copy its range to a target behind the link, and a voter behind it cannot apply the end of a move, for which [a drain must wait](drain-without-evidence.md).

**Fix.** Stores report their links to [the connectivity matrix](../health-monitor.md). A range passes to a voter that reaches its other voters and the target of its repair, and a new replica prefers a store that reaches the other voters.

**Test.** `TestDrainEndsWithoutALinkBetweenTheLeaderAndItsOnlyTarget`.
