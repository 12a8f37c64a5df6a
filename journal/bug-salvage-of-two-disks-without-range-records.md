# The salvage of two disks without range records regressed keys

**Found by** reading the code during the fix in [bug-salvage-keeps-one-copy.md](bug-salvage-keeps-one-copy.md).

**Symptom.** Two disks had lost table files with range records. One had a later put in its state, and the other an earlier put of that key in its log. In either order the result had the earlier value. The span was listed as incomplete.

**Cause.** Neither state had a log position. They were ordered by their versions, but the first salvage had raised its counter by 2^36, so the second disk never counted as later. And every logged write counted as later than a state without a position.

**Fix.** A disk with readable descriptors [now has positions](bug-salvage-repeats-stored-write.md). For the others, a part records how far its counter was raised, and each logged write the highest version that precedes it. Two states without a position are combined key by key. Versions decide, then positions in one range, and the leaders' clocks only where both leave the order open.

**Wrong guesses.** A throwaway test salvaged two disks in both orders after 600 random sequences of writes, splits, merges and flushes, with 24 combinations of damage. It found lost puts in two drafts: one compared logged writes by generations that were only lower bounds, and one used clocks for a range whose split was in the log. A later run, with conditional writes, found that a stored delete took the counter of a range that its key had left, and so counted as later than a newer object (`TestStoredDeleteFromBeforeASplitRemovesNoLaterObject`).

**A remainder,** which an independent model-run test of the fix found. A disk without descriptors still replaced a copy with a position if it had one later object, and so dropped the objects of ranges that had left its store: 120 of a backup's 240. The two are now combined as well (`TestDiskWithoutDescriptorsKeepsTheObjectsOfARangeThatHasLeftIt`).

**What stays unknown.** A delete that a disk has flushed, and no longer has in its log, leaves only an absent key. Without descriptors, that looks the same as a key whose range was split off and moved to another store. Dropping the other disk's object could then lose its last copy, so salvage keeps it. A logged delete or a garbage record of that very object removes it, but only if the two copies can be ordered. On five stores with moves, 5 of 12 runs of a model-written fuzzer had one salvage in which a deleted object returned, each with such a disk, and none lost an object. Likewise, a disk with neither descriptors nor positions cannot always show that its logged put precedes such a delete on another disk. The span is listed as one that may lack writes.

**Cost.** Four fields in backup format 3.

**Tests.** `TestTwoDisksWithoutRangeRecordsRegressNoKey`, `TestLaterStateWithoutPositionsAndLogReplacesAnEarlierOne` and `TestOnlyADescriptorShowsThatAnAbsentKeyIsDeleted`.
