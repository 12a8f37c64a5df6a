# The rebuild of a store with thousands of ranges slows down

**Found by** an independent model-run test of limits.

**How it shows.** With 4,000 boundaries of 900 bytes, 2,198 ranges were still under-replicated after 150 s, and one store had 340 MiB with `--memory 256MiB`.

**Cause.** Each snapshot adds about five table files, and each change of the tree visits all files. A profile has `newFileDirectory`, `listRegions` and `untrackedSpanSet.add` at the top. So a rebuild takes time in the square of its ranges.

**It is open.** A fix would update those structures only for the spans that change.

**Tests.** `TestKnownBugCostOfAnIngestionGrowsWithTheEarlierOnes` counts the bytes that one ingestion allocates, which rise from 37 KB to 290 KB over 1,100 ranges. Its control has under 100 ranges.
