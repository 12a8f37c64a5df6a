# A short stall of a busy cache leaves a backlog of seconds

**Found by** [benchmarks at the full rate](../stall-recovery.md#what-stands-in-the-way).

**How it shows.** With loops 83 to 89% busy, a run of 81 s had backlogs of several seconds, and refused 0.17% of its requests. With real clients and model caches at 88% load, a stall of 300 ms delays attempts for about 10 s. The stalled cache alone could serve its backlog in 2.2 s.

**Cause.** A request in a backlog costs more than one outside it. Clients also hedge and move keys to the other caches, where they miss and use up the spare capacity. The model has only the second effect.

**It is open.** [Earlier changes](../stall-recovery.md) have shortened the backlog, and it still outlasts its cause.

**Tests.** `TestKnownBugShortStallOfABusyCacheLeavesABacklogOfSeconds`. In its control no cache stalls.
