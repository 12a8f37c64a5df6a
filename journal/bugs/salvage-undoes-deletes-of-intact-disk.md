# An old damaged disk undid the deletes of an intact one

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** an independent model-run test of the salvage fixes. The third release did not have it.

**Symptom.** 100 objects were put and deleted, and their range was merged away. The salvage of an intact disk lacked them. Adding a disk from before the deletes, without descriptors and positions, brought all of them back.

**Cause.** Copies from different ranges are ordered by their generations, and only the descriptor had that. So nothing ordered the entries of such a disk. [Several](salvage-of-two-disks-without-range-records.md) [fixes](salvage-orders-imports-by-time.md) had guessed the order from clocks, estimated versions and the positions of other ranges. The last one took every unordered put for later. And a part that was combined with such a disk lost its own position, so that the next old disk could undo its deletes too.

**Invariants.**

1. The copy with the later position is the base, and the result keeps that position.
2. The other copy changes a key only with a write that follows both that position and the base's last write of the key. So an older disk changes nothing of an intact one, however it is damaged.
3. A span stays listed unless a complete copy is known to have every write that had reached the others.

**Fix.** The leader writes its generation, its applied version counter and the number of unapplied entries into each entry. `internal/store/salvage/merge.go` then needs these comparisons:

| Write | Follows a position | Follows an object of a state without a position |
| --- | --- | --- |
| Logged | By its position in the same range, or else its generation | If its counter has reached the object's version |
| Stored | If its version is above the counter of that position | By its version |

The raised generations and the estimated versions are gone. The counters also decide nearly all conditions on a disk without positions.

The counter of a position includes only the entries that are known to be committed, because the next leader issues the other versions again. It proves nothing before or during a restore, whose objects keep their low versions.

An entry of an earlier release has no generation. It follows a position only in the same range, or if a version of its disk shows that the disk is the later one.

**Measured.** A throwaway, model-written fuzzer salvaged 24,000 sequences of one to three disks, from 2,000 random histories of four keys. The table counts the keys that ended older than on a disk with readable objects, or with a value that they never had.

| Wrong keys of 96,000 | Before | After | After, with entries of format 3 |
| --- | --- | --- | --- |
| Missing | 32 | 16 | 29 |
| With another value | 410 | 75 | 438 |
| Deleted, and present | 1,009 | 95 | 794 |
| Of those, right before | | 4 | 63 |

The remaining cases that were examined are [open or undecidable](salvage-of-two-disks-without-range-records.md).

**Wrong guesses.** The witness epoch, which old entries have too, cannot replace the generation: it restarts at 1 in the child of a split. And a draft took the replay's lower bound of the counter for a proof. A repeated import raises that bound, and the random test then lost an object of an intact disk.

**Regressions.** An independent model-run test of this fix found three that brought back deleted objects. A restore by an earlier release counted as unfinished for good (`TestRestoreByAnEarlierReleaseLetsNoOldDiskUndoADelete`). The 2^40 versions that `recover` adds to one range were taken for a restore, which now takes 2^48 (`TestRecoveryOfAnotherRangeLetsNoOldDiskUndoADelete`). And an outdated logged write hid the later garbage records of its key, besides its own (`TestEarlierLoggedDeleteHidesNoGarbageRecord`).

The same test found three ways in which the uncommitted entries of a deposed leader replaced acknowledged objects. Only the last also showed in full before this fix.

| Cause | Now | Test |
| --- | --- | --- |
| Those of an intact disk counted as objects of its state, and so were ordered by versions that the next leader had issued again. | They stay logged writes, also in a complete part. | `TestUncommittedEntriesOfAnIntactDiskReplaceNoCommittedObject` |
| A delete without a generation removed any object that it followed. | Its disk must be the later one. | `TestUncommittedDeleteOfAMergedRangeRemovesNoObjectOfAnIntactDisk` |
| The replay's counter and a later time counted as a proof. | Only for puts of earlier releases, and [not against a state that has passed them](salvage-applies-uncommitted-format-3-entries.md). | `TestUncommittedPutReplacesNoLaterImport` |

Two more followed. A client's put during a restore made that count as finished (`TestPutDuringARestoreHidesNoRestoredObject`). And a disk without positions knows its counter only from its objects, so an older disk's deleted objects counted as later. That disk's counter at an earlier position of the same range now raises the bound (`TestOldDiskWithoutDescriptorsUndoesNoDeleteOfADiskWithoutPositions`). They still return if it has no such position.

A second such test found three in those fixes. A rejected delete of an earlier release still made the live object garbage (`TestUncommittedDeleteMakesNoObjectOfAnIntactDiskGarbage`). The garbage record of an uncommitted put outlived its logged write, and removed the object of a third disk (`TestGarbageOfAnUncommittedPutDoesNotOutliveIt`). Both now go together, which can leak the bytes of a replaced object. And an import with the time of an earlier put was taken for that put (`TestOldPutReplacesNoImportWithTheTimeOfAnEarlierPut`). Times now count only for entries of earlier releases.

**No bug.** A fuzzed disk without descriptors lacked a put that the third release kept. The put's range had left that store, whose undamaged disk lacks it too. That release replayed the logs of destroyed replicas.

**Cost.** About 4 to 15 bytes per log entry, in disk and wire format 4. Backup format 3 gains two fields and loses one. A span that both copies contribute to is merged in memory: on two cores, adding a disk of 1.5 million objects without descriptors to a backup took 9 s and 520 MiB, against 2 s and 360 MiB. With entries of earlier releases, salvage now skips some later writes that it used to guess right.

**Tests.** Those in `internal/store/salvage/merge_test.go`, `TestSalvageOfAnOldDamagedDiskUndoesNoDelete` and `TestSalvageWithoutPositionsTakesTheCounterFromTheEntries`. `TestOlderDamagedDisksChangeNoObjectOfAnIntactOne` now also fails if an object returns, and runs with both kinds of entries.
