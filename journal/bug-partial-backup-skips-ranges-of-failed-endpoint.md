# A partial backup skipped healthy ranges when its endpoint stopped

**Found by** an independent model-run test of the operator's tools. The third release has it too.

**Symptom.** The cache of `--endpoint` was killed during `backup --allow-partial`. The command took the remaining spans from the previous backup and succeeded, so the restored cluster lacked acknowledged writes. Both commands printed the spans as older.

**Cause.** Every retryable error counted as an outage of the range, also a refused connection or a timeout.

**Fix.** A range that was listed as available is skipped only if the endpoint answers its last attempt with `unavailable`. Any other error fails the backup.

**Rejected.** Failing for every listed range would leave no way past one that is listed but has no leader, or is frozen for a merge with a lost range.

**Cost.** A partial backup whose last attempt at a part times out must be repeated. An endpoint that is cut off from healthy stores still reports them as unavailable.

**Test.** `TestPartialBackupSkipsNoRangeForAFailedEndpoint`.
