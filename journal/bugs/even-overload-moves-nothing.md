# A cell that large ranges overloaded evenly gave up none

**Found by** the model of a production cell, in [the work on capacity](../capacity.md#costs).

**How it showed.** 1,880 ranges of 12 GiB kept their cell over its capacity for ever, beside 199 idle cells.

**Cause.** A range moved only if it had 0.5% of its source's capacity, and if its load equalled the CPU time of its copy within an hour. Both minimums keep a peak from copying terabytes, but neither depended on how long the overload had lasted.

**Fix.** Once a store or cell has been near its capacity for 10 minutes without a break, any range with its mean load per byte may leave, the busiest first. The moves end at 70% of the capacity. They use the budget of the moves for space, so the parts of a flood can still leave at once. A cell with a suspect or slow store, or one on a busy host, keeps the minimums.

**Cost.** The copies add load to the overloaded cell, with two at a time per leader. A fifth of that cell is 4 TB per replica, so the relief takes hours. The change has run only in the model and the simulation.

**Tests.** `TestChronicOverloadMovesLargeRangesUntilItEnds`, `TestCopiesForAChronicOverloadLeaveBudgetForAFlood`, `TestChronicWaitForAnImpairedStoreMovesNoLargeRange` and `TestLargeRangesLeaveACellAfterAChronicOverload`.
