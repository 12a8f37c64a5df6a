# The restore of a cell succeeded without having loaded anything

**Found by** an independent model-run test of backups.

**How it showed.** The stores with the new ranges paused for 3.5 s during the command's listing. It exited with 0, and the keys stayed unavailable.

**Cause.** It accepted an incomplete listing if a later call found all cells answering.

**Fix.** A listing counts only if each silent cell is declared lost, which the status of a cell now reports. The command ends beside a gap only if two listings
have the same gaps, and every other cell has the reports of the new ranges.

The first fix allowed such a gap only beside another lost cell. A model-run test showed that a lost range of a surviving cell then kept the closed ranges from
being loaded at all, as it had in the release.

**Tests.** `TestUnrelatedGapDoesNotBlockTheRestoreOfACell`. `TestRestoresRefuseEachDamagedFileAndOutlastFaults` fails three of every four listings, replacements and splits.
