# Stale reads after the recovery of a range that was migrating

**Found by** an independent model-run test of [an earlier fix](recover-needs-migration-target.md).

**Symptom.** The stores of the target cell were killed in the last step of a migration. A script ran `zephyr remove --cell` and `zephyr recover` at once, and overwrote a key 7 s after the loss. Caches that could not learn the new route returned the old object for 2 s more. The simulation showed the same with a running target whose stores of that range were removed.

**Cause.** The range already had the target's witnesses, and a recovery fenced only those of its own cell. They went on confirming the old entries until their leases or the tag's 20 s ended.

**Fix.** A cell that is told of another's recovery now has its witnesses forget their tags, and acknowledges only then. A removed cell cannot do that, but it grants no lease either. So the recovery waits out the leases, which a new controller starts again. Like `remove` of a witness, that relies on the operator not removing nodes that are suspended with stopped clocks.

**Rejected.** A wait for the tag's 20 s would cover both cases, but would make a running cell depend on clocks.

**Cost.** Only for a range that was migrating: its recovery invalidates the cached entries of all cells, and takes 12 s longer for each removed cell.

**Test.** `TestWitnessesOfTheTargetConfirmNoEntryAfterARecovery` runs both cases. Only the first was repeated on real processes.

The same test read that a confirmed recovery waits without end for a cell that goes down. That wait is needed, and `zephyr remove --cell` ends it, but `status` named only the survivor. It now names the cell, as `TestStatusNamesTheCellForWhichARecoveryWaits` shows.
