# The restore of a cell succeeded without having loaded anything

**Found by** an independent model-run test of backups.

**How it showed.** The stores with the new ranges paused for 3.5 s during the command's listing. It exited with 0, and the keys stayed unavailable.

**Cause.** It accepted an incomplete listing if a later call found all cells answering.

**Fix.** A listing counts only if each silent cell is declared lost, which the status of a cell now reports. Beside such a cell, two listings must have the same
gaps, and every other cell must have the reports of the new ranges.

**Test.** `TestRestoresRefuseEachDamagedFileAndOutlastFaults` fails three of every four listings, replacements and splits.
