# The old deletes of a damaged disk removed another disk's imported objects

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

The order that this entry describes has since been [replaced](salvage-undoes-deletes-of-intact-disk.md).

**Found by** an independent model-run test of the salvage fixes, and by a model-written fuzzer.

**Symptom.** A bucket was emptied, a store stopped, the range split, and the bucket was imported with its original `modified_at`. The salvage of an intact disk had 101 objects. Adding the stopped store's disk, whose range records were damaged, left one.

**Cause.** Where no position ordered a logged write and an object, salvage compared the time of the entry with `modified_at`. An import can set that to any time. Likewise, the garbage record of a deleted object removed an equal one that was imported later.

**The first fix** gave each logged write the next version of its range, estimated if need be, and used the clocks only for objects below it. An independent model-run test broke that twice. The old writes of a disk with descriptors and without positions had no such version, and replaced or removed 100 of 100 imported objects. And the estimate for a range that had moved away was too high.

**Fix.** Time no longer decides a delete, or any write against an object of a copy with a position. That takes a later position in the same range, a logged generation, or a version that is known to precede the write. A garbage record removes an imported object only by its version. A part without a position records the applied positions of its disk, and a write at or below one of them replaces an object only with such a proof. Merged ranges were missing there at first, which an independent model-run test found (`TestTombstoneOrdersTheLoggedWriteOfAMergedRange`).

**What stays unknown.** If both copies are damaged and neither has such evidence, one of two puts must still be chosen. An object with at least the next version of the logged put wins, and otherwise the later time. Without an applied record, that version is estimated from the stored ones and the number of logged puts. So an imported object can lose if both disks have lost their descriptors and positions.

**Rejected.** The replay's counter could also be the write's lower bound. But it counts uncommitted puts, and one of those would then replace an acknowledged object.

**Cost.** Three fields in backup format 3. [Some deleted objects return](salvage-of-two-disks-without-range-records.md) that the clocks used to remove. A disk without descriptors and positions may also fail to prove that its logged put follows another copy's object, which then stays.

**Tests.** `TestEarlierDeleteRemovesNoImportedObject`, `TestWriteWithAnUnknownOrderReplacesNoLaterImportedObject`, `TestPositionOfAnotherDiskOrdersALoggedWrite` and `TestOlderDamagedDisksChangeNoObjectOfAnIntactOne`.
