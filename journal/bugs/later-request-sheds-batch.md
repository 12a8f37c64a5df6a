# On slow stores, a later request of its account fails a part of a batch

**Found by** an independent model-run review of [the fix for a lone batch](batch-shed-on-slow-machine.md).

**How it shows.** Of 1,000 puts at 1 ms each, 156 get `resource_exhausted` when ten more follow 100 ms apart. Of 1,000 gets at 2.5 ms each, 232 get `unavailable` when one more follows after 400 ms.

**Cause.** `Queue.isOverdue` counts a burst's wait up to the latest arrival of its flow, so any later request makes the burst a standing queue. `operation.isBacklogAdvancing` stops extending a get's time once a later arrival has been answered.

**It is open.** A fix has to tell a burst from an overload by the rate of the later arrivals, and not by their existence.

**Tests.** `TestKnownBugLaterRequestOfItsAccountFailsABatchOnSlowStores`. In its control the batch is alone.
