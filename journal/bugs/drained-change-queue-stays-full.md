# A drained change queue stayed full

**Found by** an independent model-run test of the limits of the data.

**How it showed.** A consumer acknowledged a backlog of 64 MiB. With 6 KB of another bucket's changes left, labelled writes were still refused two minutes later.

**Cause.** A probe counts 64 records and takes the engine's estimate for the rest, which includes acknowledged changes until a compaction. Only a write started another probe, and writes were refused.

**Fix.** If the estimate exceeds half of a range's share, the probes count the queue, and report the lower figure. Probing again in each interval would not have been enough, because nothing guarantees that compaction.

**Cost.** A store reads up to about 16 MiB per second while such a queue changes.

**Test.** `TestChangeQueueIsNotFullOfAcknowledgedChanges`.
