# A restart made a range forget that it had skipped a voter

**Found by** an independent model-run test of [the fix for deleted last copies](last-copy-deleted-silently.md), by reading.

**How it showed.** The position of a skip was only in memory until the descriptor changed for another reason. After a restart in
between, no descriptor had it. A removed store that returned with entries that the range had lost would then have deleted them without an alert.

**Fix.** The leader changes the descriptor at its next tick, and a replica that starts looks for a skip in its log.

**Cost.** One more entry for each range after each skip.

**Test.** `TestSkipReachesTheDescriptorAtOnce`.
