# Stores used up their own disk reserve

**Found by** an independent model-run test of the storage engine and the disks.

A delete frees space only after a log write, a flush and a merge. Once a majority had no space for those, the cell stopped for good.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Followers with less space than their leader filled up. | Only the leader's disk was checked. | Heartbeats between stores say which writes the sender has no space for. A leader refuses what any live voter cannot take, imported records too. |
| Deletes with `return_previous` and `enqueue_previous` filled all disks. | Every delete was admitted, and these write the object twice. | They are refused below half of the reserve. There, other deletes also wait if the deduplication records outweigh the free space, until those expire. |
| On a small disk, deletes never freed space. | A memtable and the log were larger than the reserve. | Unflushed bytes count as used, twice. The log grows by at most a thirty-second of the disk between checkpoints, and by a quarter of the reserve on a full disk. Near the reserve the space is measured every 50 ms. |
| A full store that had missed the deletes never caught up. | It refused every snapshot. | A snapshot that replaces a replica may use the reserve down to a sixteenth. Any transfer ends when it no longer fits. |
| A store that was over half full was never rebuilt after a quarantine. | The quarantined data waited for the full replication, which waited for its space. | At the reserve it is deleted once the controller has current evidence that every key has a leader and a working majority. |

Refusing puts for every full follower would let one machine stop a range. So a minority of followers with less than a thirty-second of their reserve, which something else must have used, is ignored.

A snapshot that is larger than the free space was [a further bug](snapshot-exceeds-free-space.md).

**Cost.** The smallest disk of a range now limits its puts. Disks under 16 GiB take more checkpoints. The heartbeat has one more field.

**Tests.** Those in `test/scenarios/diskreserve_test.go`, and `snapshot.TestTransferThatFillsTheDiskEndsAndIsRepeatedLater`.
