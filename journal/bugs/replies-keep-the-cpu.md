# A flood of puts over HTTP/2 fails a few calls of other accounts

**Found by** the flood benchmark.

**How it shows.** At four times the capacity in gRPC or JSON puts, on nodes that share one CPU, up to 2% of a quiet account's calls failed with `no answer within 1s`, or were refused by the gate.

**Cause.** Only memory bounded the flood's running calls. The cache answered thousands at once, and its loop and the gate's queue then waited for all their goroutines. No grant shows that wait, so the flood kept its credit.

**Fix.** The gate measures how long such a burst keeps the CPUs, and counts that as the queue wait of the calls that have met it, if their account has at least half of the mean of the running calls' memory. [The gate's entry](../http-gate.md#the-wait-in-the-run-queue) has the failed attempts and the measurements.

**Tests.** `TestFloodThatWaitsOnlyForACPUFailsNoCallOfAQuietAccount` runs the gate on a model of one CPU. Without the fix, 15 quiet calls of 500 were refused.
