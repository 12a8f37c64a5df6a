# One broken S3 response ended a backup or a restore

**Found by** an independent model-run test of operators' situations.

**How it showed.** A truncated body failed the command at once, and 503 after 10 s. A stalled body ignored `--timeout`.

**Cause.** Only the SDK retried, for five attempts, and not after the headers of a response.

**Fix.** Every call repeats transient failures for `--timeout`. An attempt ends when no byte has moved for a quarter of that, so a large file on a slow link still
arrives. A store retries for 20 s, and then lets the command repeat its request.

**Cost.** An endpoint that refuses connections is reported after the timeout instead of 10 s.

**Tests.** `TestCallsOutlastTransientFailures` and `TestLastingFailureEndsWithTheTimeout`.
