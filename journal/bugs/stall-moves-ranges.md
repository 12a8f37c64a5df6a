# A short stall moved the ranges of a busy cell

**Found by** [a run on 256 machines](../fleet-time-budget.md#what-stands-in-the-way-now), whose controllers moved 78 ranges for load in six minutes, some at 60% of the rate.

**How it showed.** In a simulation, a cell had served the same load for a minute. When its writes waited for 2 s, its ranges left.

**Cause.** Small ranges left at once if their cell's writes had waited for 0.75 s and it had 1.5 times the load of the others. That rule is for floods. But a cell with hot accounts always has that much, so each stall of its hosts started copies, which then added to its backlog.

**Fix.** The controller keeps each range's average rate, with a time constant of 20 s. Ranges leave at once only if those above twice their average have a quarter of the load. Otherwise the overload must last 10 s. The ranges of a split or a migration start without an average, so a flood spreads as before.

`IsFluctuating` could not serve: a stall lowers the rate, and its backlog raises it.

**Cost.** Load that rises to less than twice its average waits 10 s for relief. The plans of that run were not logged, so it is **unknown** how many of its moves had this cause. It has not been repeated.

**Tests.** `TestStallOfASteadilyBusyCellMovesNoRange` and `TestNewLoadLeavesASaturatedCellAtOnce`.
