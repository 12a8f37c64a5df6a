# A returned store stayed fenced after half of the recovered range had left the cell

**Found by** an independent model-run test of [an earlier fix](recover-uses-damaged-survivor.md), by reading. It was shown only in the simulation.

**How it showed.** The lost stores of a range had split it unnoticed. The recovered range migrated, split there, and its left half came back. A lost store then returned, and was readmitted for another range. It kept its superseded right half, and so led no range.

**Cause.** A superseded replica stays until a majority reports the descriptor that has its first key. For the keys that stayed in the other cell, the controller still had the descriptor from before the split, which no store reports again. [A drain](drain-ends-before-migration.md) had the same mistake.

**Fix.** A later generation of that range ends the wait, because a majority has committed it.

**Wrong guess.** The first attempt to show it failed, because a removed store that no range names gives up all its data at once.

**Cost.** None.

**Test.** `TestReturnedStoresAreUnfencedAfterHalfOfTheRecoveredRangeHasLeftTheCell`.
