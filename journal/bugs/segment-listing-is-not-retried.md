# A restart of the endpoint failed a backup in segments

**Symptom.** A backup ended with `list the ranges: unavailable` when its endpoint restarted. No data was lost, and a repetition resumed it.

**Cause.** The export of a part is retried. The listing of the ranges was not, because it used to be the first call, which should report a wrong endpoint at once. Each segment now makes one.

**Fix.** A segment retries its listing for the command's timeout. The first listing still fails at once.

**Found by** an independent model-run test that killed nodes during backups.

**Test.** `TestSegmentListsItsRangesAcrossARestartOfTheEndpoint`.
