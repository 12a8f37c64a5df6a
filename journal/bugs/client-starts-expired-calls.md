# The Go client started calls that had expired

**Found by** an independent model-run test of overload, as a suspicion. At 150,000 puts per second on one client, goodput had fallen to nearly 0.

**Cause.** A call passed its remaining time to the client's loop, which counted it from the moment at which it read the call. So a busy loop sent calls after their deadlines, and gave the others too much time.

**Fix.** The call passes its deadline, and the loop ends one that has expired.

**Cost.** One reading of the clock for each call.

**Wrong guess:** that this explained the lost goodput. The servers had one CPU, and the timeout was 250 ms. With two CPUs for the callers, 11 s served 4,000 to 43,000 puts without the fix and 5,000 to 23,000 with it, in three alternating runs. With three CPUs and a timeout of 1 s, both served 320,000 to 450,000. In a profile, a call took 15 µs of the process, 30% of that on the loop and 7% for its refusal. The rest was the callers' goroutines, requests and garbage. Once those exceed the CPUs, the loop waits in the run queue with them, and no cheaper refusal helps.

**Tests.** `TestCallThatExpiresBeforeTheLoopReadsItIsNotSent`.
