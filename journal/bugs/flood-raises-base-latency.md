# A flood's own queue passed for a slow disk

**Found by** `TestFloodOfWritesIsShedWithoutCollapse`, after [padded frames](log-tail-is-rewritten.md) had shifted its schedule. With other seeds it failed in 2 of 220 runs of 721eff7e,
and in 4 of 80 with the padding.

**How it showed.** Hundreds of puts were refused more than a second after a flood over slow links between the stores.

**Cause.** A range takes its latency for a base latency if half of the work has not lowered it. It compared the work at a batch's admission. But a small batch shares its
entry with the large ones that follow it, so its latency was theirs. The base rose from 2 ms to 250 ms, and the range admitted half a second of work.

The wider window of a follower that catches up was suspected first. Without it the same runs failed.

**Fix.** The work counts as halved only if it still is at the batch's completion.

**Cost.** None was measured. The scenarios of slow disks pass unchanged.

**Tests.** That scenario, which then passed with 100 seeds, and `TestLatencyOfLaterWorkInTheSameEntryIsNoBaseLatency`.
