# `drain` called a store drained that held 13 ranges

**Found by** a model-run check of [the list of destructive actions](../destructive-actions-in-controllers.md) against the code.

**Symptom.** A machine's store was lost, and its replacement joined another cell under the same name and address. On real processes, `zephyr drain` of that name printed "drained" at once, and the new store kept all its ranges. The manual's next step deletes its data.

**Cause.** The old cell lists a dead store for ten dead timeouts. Of several matches, the command preferred the running one only within one cell, and refused only different addresses. So it drained the match in the lowest cell. `remove` could not name a dead store in the higher cell, for the same reason.

**Fix.** The preference also applies to matches at one address. While all of them are down, `drain` refuses with a retryable error, because it cannot tell whose disk is there. There is no other cost.

**The same check** found that `status` of a cell without a controller called a draining witness "drained" if no reachable store reported one of its ranges. It now says that of no node.

**Tests.** `TestDrainAndRemoveDistinguishTwoCellsNodesAtOneAddress`, `TestDrainRefusesAnAddressThatIsDownInTwoCells` and `TestWitnessIsNotDrainedWithoutAController`.
