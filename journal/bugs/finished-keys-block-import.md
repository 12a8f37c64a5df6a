# Deletes of finished keys, or of an abandoned import's, blocked an import for good

**Found by** an independent model-run test of the operator's tools.

**How it showed.** While `versions import` wrote 20,000 versions of one key, clients removed 1,500 later keys that it had finished. The run and every repetition then failed, and `--recreate-deleted` recreated those keys.
In another test, an abandoned import had 1,050 deletes in 350 buckets, and 20 deletes then blocked an unrelated import.

**Cause.** A job marked only the keys below its lowest running one as loaded, so the ranges recorded the deletes of all others. And a full history blocked the bucket with the most records, whichever input had filled it.

**Fix.** A job also marks the finished keys between those that run for longer than half a second. A full history first blocks the input with the most records. A field of the run asks for that, so earlier logs replay as before.

**Cost.** Each gap is a span of the history until its key is finished. A job leaves at most 32 KiB of them, which is about 220 with keys of 40 bytes and 15 with the longest. Further ones hold back the later keys, as before.

**Tests.** `TestLongTasksHoldBackNoFinishedKey` and `TestAbandonedImportBlocksNoLaterOne`.
