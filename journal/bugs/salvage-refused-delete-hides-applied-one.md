# A refused delete hid the one that had applied in a salvage

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** an independent model-run test of the salvage fixes.

**Symptom.** After a backup, 100 objects were deleted with `if_version`, and then again with an outdated version. The salvage of a disk without descriptors onto that backup had all 100.

**Cause.** A flushed conditional delete removes only the version that it names, and a part has one logged write per key. The last one was kept.

**Fix.** The one with the highest version is kept, since `if_version` [is assumed](salvage-drops-decidable-writes.md) to name a version that the key has had. None of the 100 returns.

**Cost.** None under that assumption.

**Test.** `TestRefusedDeleteHidesNoEarlierConditionalDelete`.
