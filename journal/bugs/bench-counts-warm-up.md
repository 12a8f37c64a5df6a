# `bench` could count the servers' work from before the measured interval

**Found by** an independent model-run test of the clients. In one overloaded run with `--start-at`, the CPU by role summed to 3,726 µs per operation, beside a total of 1,564.

**Cause.** By reading: the sample that opens the connections stayed the baseline of a node that missed the first sample of the interval. The overloaded run was not repeated.

**Fix.** That sample is discarded if a warm-up or a wait follows it.

**Cost.** The figures by role lack a node's work until its first answer in the interval.

**Test.** `TestMissedFirstSampleDoesNotCountTheWarmup`.
