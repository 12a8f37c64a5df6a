# The salvage of two disks without range records regressed keys (partly open)

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

The order that this entry describes has since been [replaced](salvage-undoes-deletes-of-intact-disk.md). The sections from "What stays unknown" on still apply.

**Found by** reading the code during the fix in [bug-salvage-keeps-one-copy.md](salvage-keeps-one-copy.md).

**Symptom.** Two disks had lost table files with range records. One had a later put in its state, and the other an earlier put of that key in its log. In either order the result had the earlier value. The span was listed as incomplete.

**Cause.** Neither state had a log position. They were ordered by their versions, but the first salvage had raised its counter by 2^36, so the second disk never counted as later. And every logged write counted as later than a state without a position.

**Fix.** A disk with readable descriptors [now has positions](salvage-repeats-stored-write.md). For the others, a part records how far its counter was raised, and each logged write the highest version that precedes it. Two states without a position are combined key by key. Versions decide, then positions in one range, and the leaders' clocks only where both leave the order open.

**Wrong guesses.** A throwaway test salvaged two disks in both orders after 600 random sequences of writes, splits, merges and flushes, with 24 combinations of damage. It found lost puts in two drafts: one compared logged writes by generations that were only lower bounds, and one used clocks for a range whose split was in the log. A later run, with conditional writes, found that a stored delete took the counter of a range that its key had left, and so counted as later than a newer object (`TestStoredDeleteFromBeforeASplitRemovesNoLaterObject`).

**A remainder,** which an independent model-run test of the fix found. A disk without descriptors still replaced a copy with a position if it had one later object, and so dropped the objects of ranges that had left its store: 120 of a backup's 240. The two are now combined as well (`TestDiskWithoutDescriptorsKeepsTheObjectsOfARangeThatHasLeftIt`).

**Readable deletes.** On five stores with moves, 5 of 12 runs of a model-written fuzzer had a salvage in which a deleted object returned. A second fuzzer, which built two or three disks from each of 500 random histories, found these causes:

| The disk without descriptors had | Why the object returned | Now |
| --- | --- | --- |
| A flushed conditional delete | Its outcome counted as unknown. | It removes the very version that it names. |
| A delete in the log of a merged range | That log was ignored. | It counts as flushed. |
| A garbage record | Only live objects showed that a state was later. | So does the garbage record of the other copy's object, or of a later version of its key. |

It also found a lost put. The second disk gave a logged write a generation just above its own, and a third disk with that generation then dropped it. Each disk now compares the versions again. An independent model-run test found that such a generation also let a conditional delete outrank the later put of a third disk (`TestFlushedConditionalDeleteDropsNoLaterPutOfAThirdDisk`).

The same test found an older loss. After a part without a position, a disk's logged writes were dropped as part of its state, before a damaged table file showed that state to be unreadable. They are now added in that span (`TestLoggedPutsOfADamagedFileFollowADiskWithoutDescriptors`).

**What stays unknown.** A delete that a disk has flushed, and no longer has in its log, leaves only an absent key. Without descriptors, that looks the same as a key whose range was split off and moved to another store. `TestTwoHistoriesLeaveTheSameDiskWithoutDescriptors` shows that both leave the same readable records and entries, once the deduplication records have expired. Dropping the other disk's object could lose its last copy, so salvage keeps it, and lists the span.

**Open.** The span is listed in each case. The tests are in `internal/store/salvage/knownbugs_test.go`.

| The disk has lost | Wrong result | `TestKnownBugSalvage…` | State |
| --- | --- | --- | --- |
| Descriptors | An older copy's object returns if its delete precedes the log, even where the log shows that the store had the key's range. So does one that is older than the version which a flushed conditional delete names. | `WithoutDescriptorsKeepsADeletedObject`, `WithoutDescriptorsKeepsAnObjectOlderThanAConditionalDelete` | The first two attempts below |
| Descriptors, as has the other disk | A delete that was never committed applies, although the other log has a later term. | `OfTwoDisksWithoutDescriptorsAppliesADiscardedDelete` | The fifth attempt |
| Positions, and an older disk its descriptors | The deleted objects with the highest versions return, if the older disk has no position in the same range. | `WithoutPositionsLosesADeleteToADiskFromBeforeASplit` | Undecidable without a common range and tombstones: `TestDiskWithoutPositionsDoesNotShowWhetherItHasDeletedTheObjectOfAnotherRange`. No fix tried for the other cases |
| Descriptors and positions | A logged import of a key that existed is replayed after the key's flushed conditional delete, and creates it. Without tombstones, that also happens if the replica was destroyed. | `WithoutPositionsRepeatsAnImportAfterAFlushedDelete` | The third attempt. Undecidable: `TestDiskWithoutPositionsDoesNotShowWhetherAnImportHasCreatedItsKey` |
| Descriptors and positions | A logged object whose version is unknown outlives the flushed conditional delete of another disk without descriptors. | `WithoutPositionsKeepsAnImportThatAnotherDiskHasDeleted` | The first attempt |
| Descriptors, and the position of the older copy's range | A copy from before a restore by the second release hides the restored objects with versions up to its counter. | `WithoutPositionsDropsAnObjectThatTheSecondReleaseHasRestored` | The remainder of [a fix](salvage-drops-objects-restored-by-second-release.md) |
| Descriptors, positions and tombstones | A conditional write is skipped if its key is absent, or its log is from before disk format 4. | `WithoutAnyRangeRecordSkipsAConditionalPutOfDiskFormat3` | [Two attempts](salvage-skips-conditions-without-any-range-record.md). An absent key is undecidable: `TestDiskWithoutAnyRangeRecordDoesNotShowWhetherAKeyWasAbsent` |
| Descriptors and positions, with a log before disk format 4 | A logged write is skipped unless a position or a version shows that it follows the other copy. | `SkipsUnorderedWritesOfDiskFormat3`, `OfTwoDisksOfFormat3WithoutPositionsKeepsAnOutdatedObject` | The fourth attempt, and [the order by times](salvage-orders-imports-by-time.md). Undecidable without a common range and tombstones: `TestLogOfDiskFormat3DoesNotShowWhetherItFollowsABackup` |
| Descriptors and positions, with a log before disk format 4 | A write that was never committed changes an object of an intact disk whose range has since split. | `WithoutPositionsAppliesAnUncommittedDeleteOfDiskFormat3`, `WithoutPositionsAppliesAnUncommittedPutOfDiskFormat3` | [A fix was undone](salvage-applies-uncommitted-format-3-entries.md) |
| A table of objects | The flushed writes of that table are missing, even if the log still has them. | `SkipsTheFlushedLogEntriesOfADamagedTable` | The sixth attempt |

**Failed attempts.** The first gave a flushed delete the counter of the range that had its key after the logged splits and merges. It passed the fuzzer. But an independent model-run test then removed all 100 objects of an intact disk with it. A table of objects was damaged too, a key's first replayed write hid that damage, and the key then looked absent. That cause is fixed, since it also kept the first of two logged puts (`TestKeyOfADamagedFileStaysDamagedDuringTheReplay`). The inference was removed all the same: a log that has lost its end can hide a split, and each such mistake deletes data.

The second inferred a range's span from the keys in its log, and took each absent key there for deleted. It removed the returning objects of three fuzzed histories. But it rests on the same complete log, and needed an exception for the objects that a restore had yet to load. It was never committed. `TestOlderDamagedDisksChangeNoObjectOfAnIntactOne` now checks random histories for this kind of loss.

The third treated such an import like a put before a traceless delete, and skipped it. In 12,000 fuzzed salvages that removed 2 wrong objects and lost 4 right ones, because a refused delete of an old version looks the same. It was undone.

The fourth took a disk for the later one if its log had a later committed position in the range of the other copy. In 12,000 fuzzed salvages that saved 2 missing objects and brought back 3 deleted ones, each with three disks. It was undone.

The fifth let no write replace an object of a state whose applied position had passed it. That stopped a plain delete, but the garbage record of one with `enqueue_previous` still removed the object, and a deleted object returned with three disks. It was undone. A comparison of the terms in both logs would be a proof, and has not been tried.

The sixth added the last unconditional flushed write of each key in a damaged table. In 36,000 fuzzed salvages it corrected 38 keys and made 7 wrong. Five of those were deleted objects. It was undone.

**Cost.** Four fields in backup format 3.

**Tests.** `TestTwoDisksWithoutRangeRecordsRegressNoKey`, `TestLaterStateWithoutPositionsAndLogReplacesAnEarlierOne`, `TestOnlyADescriptorShowsThatAnAbsentKeyIsDeleted`, `TestReadableDeleteRemovesTheObjectOfALaggingDisk`, `TestRefusedDeleteOfAKeyThatHasLeftTheStoreRemovesNothing` and `TestTwoLaggingDisksDropNoWriteOfADiskWithoutDescriptors`.
