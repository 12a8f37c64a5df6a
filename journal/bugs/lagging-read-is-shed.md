# A read behind a lagging replica was reported as shed

`TestFloodOfWritesIsShedWithoutCollapse` began to fail after a change that only added bytes to load reports: a quiet tenant got one
`resource_exhausted`. Three of 24 seeds showed it. The first guess was a write that shared a batch with the flood, but no write of that tenant was shed.

It was a listing. It waited for its barrier at a follower that the flood kept behind, and the position arrived 0.2 ms after the fetch's deadline.
The scan then entered the queue for workers, which found it expired and refused it as overload. Had the position not arrived at all, the cache would have asked the leader.

A read that has waited for a position, and expires after only a short time in that queue, now ends as lagging.
`TestScanWhosePositionArrivesAtItsDeadlineIsNotShed` shows it.
