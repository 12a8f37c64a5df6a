# Uncommitted entries of an earlier release replaced acknowledged objects in a salvage

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** two independent model-run tests of the salvage fixes.

**Symptom.** A leader of the third release was cut off, appended writes that never committed, and lost its descriptors. Its salvage removed up to 20 of 20 objects of an intact, current disk whose range had since split. Together with a second disk without descriptors, its puts replaced 4 and 5 of 10 objects that were imported later.

**Cause.** Such entries have no generation, so the replay's version counter and their times ordered them. That counter includes the uncommitted puts, and an imported object has the time of its input.

**Fix.** A disk without descriptors adds the last committed position of each term to the stored positions of its parts. If the disk has its applied records, an entry beyond those changes no object of a copy with a position, unless a position or a stored version shows that the disk is the later one. Its garbage records go with it.

Times no longer let a write replace an object of a state whose applied position, in the write's range, has reached the write. Conversely, a put with a later time replaces the object of a state whose position precedes it. Two damaged disks used to keep the outdated object there.

With real processes, both cases now keep every object, in either order of the disks.

**Wrong guess.** The first draft lost the committed positions in the span of a damaged table, and so skipped committed puts there. A throwaway fuzzer found that.

**Regression.** The rule first covered disks without applied records too. An independent model-run test then lost the committed puts of 99 of 100 keys on a current disk, because a part keeps only the last logged write of a key, and that was uncommitted. That part was undone (`TestUncommittedPutHidesNoCommittedPutOfItsKey`), so [the bug remains](salvage-of-two-disks-without-range-records.md) for such disks, and for one that has never flushed a put.

Another such test found that the narrower rule missed a disk with applied records and a damaged table of objects, because that table's span omitted those positions. It now has them. A fuzzer of that damage went from 285 wrong results in 956 to 9 in 426, and those nine were not examined.

**Cost.** Each part of such a disk has one more position for each range and term. No format changes.

**Tests.** `TestUncommittedEntriesChangeNoObjectOfAnIntactDisk`, `TestCommittedPutWithoutAGenerationReplacesTheObjectOfALaggingDisk`, `TestUncommittedPutOfDiskFormat3ReplacesNoLaterImport` and `TestAppliedPositionOrdersThePutOfADiskWithoutPositions`.
