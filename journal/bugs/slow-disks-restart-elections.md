# Slow disks kept a range without a leader for minutes

**Found by** `TestRandomFaultsThatLast`, as the drain of a cell that never ended.

**How it showed.** With syncs of 900 ms on all stores, a range in the last step of a migration went through 50 terms in 160 s.

**Cause.** A candidate sends its requests only after it has synced its vote, and each voter answers after its own sync. That takes up to 3.6 s, and the election timeout is at most 2.4 to 4.8 s. One of six voters nearly always campaigned meanwhile.

**Fix.** The timeout grows by four times the longest sync latency among the live voters, which the heartbeats already carry. A replica that receives a pre-vote waits at least that long. Latencies below 50 ms add nothing.

**A bug of the fix.** It first took the duration of an ended stall for the disk's latency, so a stall of 34 s delayed the next election by 150 s. `TestRandomFaultsBesideMaintenances` found that. A sync of 1 s or more now counts as 0.

**Cost.** Beside a slow disk, a failover whose first candidate loses takes up to eight of its syncs longer.

**Tests.** `TestSlowDisksCauseNoFurtherElection` and `TestEndedDiskStallDelaysNoElection`.
