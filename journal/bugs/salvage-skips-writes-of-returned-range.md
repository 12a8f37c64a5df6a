# Salvage skipped the imports and conditional writes of a range that had returned to its store

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** a model-written fuzzer of disk images from real clusters.

**Symptom.** A drain was cancelled, and a bucket was imported later. The salvage of that store's disk, without descriptors and positions, had none of the 14 objects in its log. The third release kept 13.

**Cause.** Any tombstone of a range counted as proof that the store lacked its keys, so the replay decided no condition. But the tombstone was that of an earlier replica.

**Fix.** Only the tombstone of a merge counts there. The logs of destroyed replicas are already excluded by their replica IDs. The same disk image now yields all 14.

**Cost.** None.

**Test.** `TestConditionsAreDecidedInARangeThatHasReturnedToTheStore`.
