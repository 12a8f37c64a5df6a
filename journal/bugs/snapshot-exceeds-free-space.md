# A replica on a full disk never caught up with a large range

**Found by** the work on [the disk reserve](disk-reserve.md), which left it open.

**Symptom.** All disks are at their reserve, and one store is down while a user deletes a part of a range. The snapshot that it then needs is larger than its free space. The replica stayed behind, and its range refused puts, for good.

**Cause.** A snapshot is staged beside the replica that it replaces, and nothing else frees that replica's deleted objects.

**Fix.** When a snapshot is refused for lack of space, the store deletes the keys of the replicas that it would replace. One atomic batch also marks their states, so the mark survives a crash together with the deletion. Such a replica keeps its ID, vote and log, and asks for a snapshot like one that has missed an import.

- The store requires all that an install requires, and asks the other voters for their states. A majority of the range, without this store, must have keys, no known damage, and the snapshot's position applied. Each of them can give up its own keys only for a majority at a higher position.
- The replica acknowledges no entries, which would count as a copy. The exception is a leader whose commit index is not above the replica's applied index: it has no snapshot to offer until it commits again.
- The state machine refuses to apply an entry to such a state, to absorb it in a merge, and to open a view of it, which covers snapshots, backups and checksums. Reads are redirected, `recover` refuses it, and `salvage` ignores it.
- System ranges are small, and are left alone.

**The first fix lost data.** It took a log that lacks the snapshot's position as proof that a majority has the data. An independent model-run test of it showed that a replica which has missed an import acknowledges entries that it cannot apply. The discard then deleted the second copy of the import, and the loss of one disk lost it. Such a replica also never discarded its own keys, because its log had every position. Asking for applied states removes both.

**Rejected.** Rebuilding the whole store needs no new state, but gives up intact replicas, and a disk that something else has filled would never get them back. Destroying the replica would cost the range a vote that no fourth store may exist to replace.

**Cost.** Until the snapshot is installed, the outdated copy is no longer a last resort for `recover` or `salvage` if the majority is lost too. The applied record of such a replica has one more byte, with which earlier releases do not open the disk.

**Tests.** `TestOutdatedReplicaYieldsItsSpaceToItsSnapshot`, `TestReplicaWithoutKeysVotesAndServesNoData`, `TestOutdatedKeysStayUntilAMajorityHasAppliedTheirSnapshot`, `TestReplicaThatCannotApplyYieldsItsSpaceToItsSnapshot`.
