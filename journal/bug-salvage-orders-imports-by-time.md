# The old deletes of a damaged disk removed another disk's imported objects (partly open)

**Found by** an independent model-run test of the salvage fixes, and by a model-written fuzzer.

**Symptom.** A bucket was emptied, a store stopped, the range split, and the bucket was imported with its original `modified_at`. The salvage of an intact disk had 101 objects. Adding the stopped store's disk, whose range records were damaged, left one.

**Cause.** Where no position ordered a logged write and an object, salvage compared the time of the entry with `modified_at`. An import can set that to any time. Likewise, the garbage record of a deleted object removed an equal one that was imported later.

**Fix.** Each logged write of a disk without descriptors records the next version of its range. An object with at least that version is later, whatever its time is. With an applied record the number is exact. Without one it is estimated from the stored versions and the number of later puts: for a put from the whole disk, and for a delete from the keys of its own log, which favours the object. Time alone no longer makes a delete later than a copy with a position. A garbage record removes an imported object only by its version.

**Rejected.** The replay's counter could also be the write's lower bound. But it counts uncommitted puts, and one of those would then replace an acknowledged object.

**Cost.** Two fields in backup format 3. On a disk without descriptors and positions, [some deletes are no longer known to be later](bug-salvage-of-two-disks-without-range-records.md), so their objects return. Its unflushed put can still replace a later imported object with an earlier time, if another range of the disk has a higher version (`TestKnownBugSalvageOrdersAPutBeforeASplitByItsTime`).

**Tests.** `TestEarlierDeleteRemovesNoImportedObject` and `TestWriteWithAnUnknownOrderReplacesNoLaterImportedObject`.
