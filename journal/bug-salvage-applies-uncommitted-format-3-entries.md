# Uncommitted entries of an earlier release replaced acknowledged objects in a salvage

**Found by** two independent model-run tests of the salvage fixes.

**Symptom.** A leader of the third release was cut off, appended writes that never committed, and lost its descriptors. Its salvage removed up to 20 of 20 objects of an intact, current disk whose range had since split. Together with a second disk without descriptors, its puts replaced 4 and 5 of 10 objects that were imported later.

**Cause.** Such entries have no generation, so the replay's version counter and their times ordered them. That counter includes the uncommitted puts, and an imported object has the time of its input.

**Fix.** A disk without descriptors adds the last committed position of each term to the stored positions of its parts. An entry beyond those changes no object of a copy with a position, unless a position or a stored version shows that the disk is the later one. Its garbage records go with it.

Times no longer let a write replace an object of a state whose applied position, in the write's range, has reached the write. Conversely, a put with a later time replaces the object of a state whose position precedes it. Two damaged disks used to keep the outdated object there.

With real processes, both cases now keep every object, in either order of the disks.

**Wrong guess.** The first draft lost the committed positions in the span of a damaged table, and so skipped committed puts there. A throwaway fuzzer found that.

**Cost.** If nothing else shows that such a disk is the later one, it no longer supplies the last writes whose commit it had yet to learn. The span is listed. Each part of such a disk has one more position for each range and term. No format changes.

**Tests.** `TestUncommittedEntriesChangeNoObjectOfAnIntactDisk`, `TestCommittedPutWithoutAGenerationReplacesTheObjectOfALaggingDisk`, `TestUncommittedPutOfDiskFormat3ReplacesNoLaterImport` and `TestAppliedPositionOrdersThePutOfADiskWithoutPositions`.
