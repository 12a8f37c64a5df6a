# A partial backup skipped healthy ranges when its endpoint stopped

**Found by** an independent model-run test of the operator's tools. The third release has it too.

**Symptom.** The cache of `--endpoint` was killed during `backup --allow-partial`. The command took the remaining spans from the previous backup and succeeded, so the restored cluster lacked acknowledged writes. Both commands printed the spans as older.

**Cause.** Every retryable error counted as an outage of the range, also a refused connection or a timeout.

**Fix.** A failed part now fails the backup. The only exception is a range that was listed without a leader, and whose last attempt the endpoint answers with `unavailable`.

**Wrong guess.** The first fix trusted that answer for any range. A second model-run test showed that the endpoint also gives it for a stalled destination and for busy export slots, so healthy ranges were still skipped.

**Cost.** A partial backup must be repeated if an outage begins while it runs. It fails for as long as a range with a leader cannot be read, such as one that is frozen for a merge with a lost range.

**Test.** `TestPartialBackupSkipsNoRangeForAFailedEndpoint`.
