# A salvage queued the location of a live object

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** an independent model-run test of the fixes to salvage.

**How it showed.** A deposed leader's log had deletes with `enqueue_previous` that never committed. The next leader updated the objects and kept their locations. A salvage of the first disk and a damaged one of the second leader had all 20 objects, and all 20 locations in the garbage queue. A collector would have deleted their bytes.

**Cause.** The merge of two copies decides on objects and garbage records separately. The later put displaced the delete, but not its garbage record. Two earlier fixes had removed such records only for particular versions and times.

**Fix.** After a merge, no key that it has changed keeps a garbage record with the location of its object. That is the rule by which a write decides whether to enqueue anything.

The same test then found no live location in the queue in 235 sequences of disks, but did with one disk: a flipped bit had destroyed the log record that overwrote the deletes. So the rule also applies after a replay past a lost entry.

**Cost.** One scan of the span's garbage records per merge that changes something, and one of all garbage records after such a replay. If the object that the merge has chosen is an outdated one, its bytes stay until it is deleted again.

**Tests.** `TestUncommittedDeleteQueuesNoLocationThatALaterPutKeeps` and `TestReplayPastALostEntryQueuesNoLiveLocation`.
