# `drain` did not say that too few stores remain

**Found by** an independent model-run test of the operator's tools.

**Symptom.** If the only target of a drain died, the command printed "3 ranges remain" and waited, although the manual says that it prints what it waits for.

**Cause.** The controller counted the other nodes only when it accepted the order.

**Fix.** It repeats that check for each report of progress, which then ends with "add one first". Confirmed on separate processes.

**Cost.** One pass over the cell's nodes per report. No decision changes.

**Test.** `TestDrainReportsTooFewRemainingStores`.
