# Plain deletes used up the disk reserve

**Found by** an independent model-run test of the fixes to [the disk reserve](disk-reserve.md).

**Symptom.** On full disks a user deleted objects in random order, faster than a pass over the data frees their space. The free space fell to 0, every step of a merge failed, and the stores stayed so. With all three full the cell stopped for good.

**Cause.** Below half of the reserve, deletes were held back only by the size of their deduplication records. A tombstone takes space too, until a merge has rewritten the file with its object, and that merge needs space for its output. Acknowledgements of garbage had no limit at all.

**Fix.** Below half of the reserve, deletes and acknowledgements also wait while the tombstones that no compaction has passed exceed an eighth of the free space. On a full disk the store compacts every range with such tombstones, so the wait ends by itself, and each round frees more than it took.

Merges within the delta had the same mistake: they free their inputs only after several steps, and could take the space of the merges that free any. They now wait while less than three files are free.

The same run stays above 21 of 47 MiB, deletes 173,000 objects in 150 s at a read rate of 2 MiB/s, and then takes puts again.

**Rejected.** Refusing all deletes while a compaction runs would slow a user who deletes few objects to one burst per compaction.

**Cost.** On a disk with less than half of its reserve, deletes get `resource_exhausted` at the pace of the compactions.

**Tests.** `TestDeletesWaitForCompactionsBeforeTheyUseUpTheDiskReserve`, `lsm.TestBothKindsOfMergesTakeTurns`.
