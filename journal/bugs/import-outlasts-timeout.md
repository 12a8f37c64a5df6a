# An import or restore outlasted its `--timeout`

**Found by** an independent model-run test of the operator's tools, which twice saw "loaded 0" for 168 s with a timeout of 2 minutes.

**Symptom.** With `--timeout 5s`, an import whose endpoint was killed at the first split failed after 15.5 s. If the endpoint was paused, the command still ran after 70 s.

**Cause.** [The retries for the timeout](bulk-commands-beside-faults.md) had been put inside the three attempts of `adminclient.Split`. An attempt also had no deadline, because a working endpoint answers within 30 s. A restore splits with the same code.

**Fix.** The outer loop does not repeat a call that has used up its own retries, and an attempt ends after 35 s. The two cases now fail after 5.1 and 35.0 s.

**Cost.** A split survives an outage of one `--timeout` instead of three. Its last attempt can exceed the timeout by 35 s, because it may be moving a range.

**Test.** `TestSplitEndsAfterTheTimeout`.
