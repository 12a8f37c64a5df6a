# Salvage dropped objects that the second release had restored

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** an independent model-run test of the salvage fixes.

**Symptom.** An intact disk from before the restore and a later one without descriptors gave 40 of the 100 restored objects.

**Cause.** Restored objects keep their low versions, so they looked like objects that the intact disk had deleted. Salvage recognized a restore only by a counter of 2^48. The second release adds 2^40, as `recover` does.

**Fix.** A recovered range gets a new ID. So a counter of 2^40 counts as a restore if the applied record of the very range of the older copy has it. The same disks now give all 100 objects. Without that record, [the bug remains](salvage-of-two-disks-without-range-records.md).

**Cost.** A range that has absorbed a recovered one also counts as restored. Its state is then the later one, so its objects are right.

**Test.** `TestCounterOfAnEarlierDiskHidesNoObjectThatTheSecondReleaseHasRestored`.
