# Salvage skipped nearly all conditional writes of a disk without any range record

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** a throwaway, model-written fuzzer of [an earlier fix](salvage-skips-writes-without-range-records.md).

**Symptom.** Without descriptors, positions and tombstones, a logged put was skipped although the state had the version that it named.

**Cause.** Such a log may belong to a destroyed replica, whose keys are missing, so no condition was evaluated against the state. That reason holds only for absent keys.

**Fix.** A condition is decided if its key is present, or the replay has deleted it. A flushed delete counts too if it is the key's previous write among consecutive entries. That also helps a disk that has lost only its positions.

| Wrong keys in 36,000 fuzzed salvages, with entries of disk format 4 | Before | After |
| --- | --- | --- |
| Missing | 101 | 60 |
| With another value | 413 | 53 |
| Deleted, and present | 394 | 113 |
| With a refused put | 1 | 1 |

The table counts the keys that ended older than on a disk with readable objects, or with a value that they never had. None of them was right before. Eight other keys had been right, and now have an earlier value that is no older than on any disk with readable objects.

With real processes, 100 objects that had two conditional updates in the log now have both, and had neither.

**Failed attempts.** Evaluating every condition applied 83 more refused puts. With entries of earlier releases, which lack the leader's counter, even the narrower rule applied 14 more and lost 4 objects that had been right. Those entries [are still skipped](salvage-of-two-disks-without-range-records.md).

**Cost.** None for an intact disk.

**Tests.** `TestConditionsAreDecidedWithoutAnyRangeRecord`, `TestStoredDeleteDecidesTheNextConditionOfItsKey` and `TestConditionIsNotDecidedByTheMissingKeyOfADestroyedReplica`. `TestLoggedImportsSurviveDamagedRangeRecords` expected such a put to be missing, and now requires it.
