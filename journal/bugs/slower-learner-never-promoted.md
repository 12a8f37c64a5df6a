# A busy range never finished a move to a slower or distant store

**Found by** independent model-run tests of replication and of many cells.

**How it showed.** At 2,000 puts per second, a repair onto a disk with fsyncs of 500 ms never ended. Neither did a migration over a round trip of 80 ms.

**Cause.** A learner had to be within 16 entries of the commit index. One that keeps up is still behind by its latency times the rate of entries.

**Fix.** The leader also measures the lag in rounds, each of which ends when all learners have the entry that was committed at its start. It promotes
them once a round takes at most 2 s and is no shorter than the one before.

That passed the scenario and the migration, and the repair on real processes still failed. A follower that catches up had a window of 256 KiB plus four times the
uncommitted bytes, which assumes that it is as fast as the quorum. At one round trip per second it fell further behind. The window now also covers what is proposed
during the follower's own round trip.

A plain limit of 2 s was rejected. It would promote the learners of every move while they are still closing in, and the next commit of a migration would wait for them.

**Cost.** A migration to slower stores delays one commit by their lag, as it then does every later one.

**Tests.** `TestBusyRangeMovesToSlowerStores` and `TestFollowerWithALongRoundTripCatchesUp`.
