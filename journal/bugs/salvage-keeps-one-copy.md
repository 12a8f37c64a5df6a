# A lagging disk replaced the later writes of a damaged one, and cleared their listed loss

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** an independent model-run test of the backup fixes. That two copies were never combined was a known issue.

**Symptom.** After a damaged, current disk and then an intact, lagging one, `restore` needed no flag and lacked a put that was intact in the first disk's log.

**Cause.** The span of a damaged file was a gap without a position, and a disk without range records had position 0. So any other copy won and counted as complete. The same held if the lost frame was the last one of a range, or a split.

**Fix.** The span of a damaged file is now a part with the disk's position and the writes of its log. If a disk cannot show where a range's log ended, no other disk clears the mark. An incomplete part stores its later writes, deletes included, in a file of its own. The copy with every write up to the later position supplies the state, and the later writes of both are added, in any order of the disks. A disk without range records is the later copy if it has a version that the other had yet to issue.

**Two more bugs without range records,** which an independent model-run test found. A garbage record with a version that salvage had chosen made the damaged disk count as later than an intact one. And the replay repeated a put that the state already included, and skipped its conditional delete, so the object returned beside its garbage record. Garbage records no longer decide the order, and the replay [omits the stored entries](salvage-repeats-stored-write.md) (`TestSalvageWithoutRangeRecordsRepeatsNoStoredWrite`).

With damaged tombstones, the same test found that the log of a merged range was replayed over later objects. A log is now ignored if a copy has a later descriptor for its keys (`TestSalvageWithoutTombstonesIgnoresTheLogOfAMergedRange`). And a state without range records takes no put from another disk if it has that put's garbage record.

**Rejected.** Taking the higher version of each key loses deletes, and the versions after a lost entry are not comparable.

**Cost.** Two fields and a kind of file in the backup format, which is now version 3. Salvage holds the last write of each logged key in memory. A combined span stays listed although it may be complete, and so does an idle range of a disk with a damaged log.

**Tests.** `TestSalvageCombinesADamagedDiskWithALaggingOne`, `TestSalvagePrefersTheLaterStateWithoutRangeRecords`, `TestLaggingDiskDoesNotHideTheLossOfALastEntry` and two mutants.
