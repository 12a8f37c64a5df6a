# A slow follower made each merge freeze a range and abort

**Found by** an independent model-run test of disaster recovery.

**How it showed.** With one follower whose fsyncs took 600 ms, two cold neighbours were frozen for 1 s eight times in a minute, and never merged.

**Cause.** Every store must confirm the freeze within 1 s. The planner accepted a store that it knew to be slow.

**Fix.** It plans no merge on a store that may not lead.

**Limit.** A fault that all stores share marks none of them, so their merges still abort.

**Cost.** Merges wait until the store is healthy or replaced.

**Test.** `TestNoMergeStartsOnASlowStore`.
