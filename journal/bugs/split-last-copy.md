# Two intact stores deleted the right half of a split

**Found by** an independent model-run test of the core.

**How it showed.** Follower B acknowledged a split and crashed before it learned of the commit. Follower S lagged, and
got the left half by a snapshot, which deleted its keys of the right half. The leader then lost its disk. B returned,
got a snapshot or a removal for the left half, and deleted the last copy of the right one. The same happened if B had
acknowledged a split that it could not apply, for lack of an import's files.

**Cause.** B's acknowledgement makes the new range durable, but B withdrew it by deleting the keys.

**Fix.** A descriptor lists the children that may have had no leader, and each change drops those that have had one.
Before a snapshot or a removal, a replica whose log has the split of such a child commits and applies it. A child
that is not listed was either never created, or is on a quorum. A replica also acknowledges no split while it needs a
snapshot or has yet to install imported files.

Two simpler rules fail. The parent's `next_range_id` stops naming the child at the next split. Asking the other stores
for the child finds nothing, because the only one that had it is lost.

**Cost.** Eight bytes per new range in its parent's descriptor, until the next change. A split directly behind an
import may wait for a heartbeat.

**Tests.** `TestUnappliedSplitOutlastsItsParentReplica` and `TestReplicaWithoutImportedFilesAcknowledgesNoSplit`.
