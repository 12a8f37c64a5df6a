# The restore of one lost cell waited for another lost cell

**Symptom.** With two cells lost, `restore --cell` made no progress after it had created its ranges.

**Cause.** Its scatter began with a split at the end of each span. That key belongs to the next range, which was in the other lost cell.

**Fix.** A range ends there already, so the split is left out.

**Found by** an independent model-run test, in 2 of 3 runs on real processes.

**Test.** `TestScatterOfALostSpanNeedsNoOtherRange`.
