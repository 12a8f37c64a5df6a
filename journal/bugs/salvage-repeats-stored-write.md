# Salvage replaced an intact object with an older one across a split or a merge

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** an independent model-run test of the salvage fixes. It came with [the fix for repeated writes](salvage-keeps-one-copy.md).

**Symptom.** A key was put, its range split or merged, the key was put again, and the store flushed. With a damaged file of range records, the restored cluster had the first value. A delete before an import, and a put before a snapshot, were also replayed over later objects.

**Cause.** Without applied positions, salvage has to find the entries that the state includes. It judged each log alone, by the times of objects. The first put had left no trace, so it was replayed, while the second counted as stored and was skipped. Salvage also gave up all range records if one was unreadable, although positions, descriptors and tombstones have separate files.

**Fix.** Salvage uses each kind of record that it can read.

| Evidence | Shows |
| --- | --- |
| An applied position | Exactly which entries are stored. The other evidence is then not used. |
| A tombstone | That the log of a merged or removed replica is obsolete, and that the split which created it is stored. |
| A descriptor | The stored changes, and the span of the range. The copy then has a position. |
| The base of a log | The entries that a snapshot has replaced. |
| An object, a garbage record or an imported record | That its entry is stored. |
| A stored entry | That the earlier ones of its log are stored, and those of any log that write one of its keys. |

Logs are now ordered by their splits and merges. Before, a leader whose clock was ahead could put the last write of an absorbed range behind later ones.

**After moves.** An independent model-run test of this fix found that one disk without tombstones overrode four intact ones. The log of a replica that had left the store was taken for that of a range whose split was lost, so its writes counted as later than every descriptor. Such a log is now used only if the tombstones are readable, or a logged split leads to it (`TestLogOfARemovedReplicaOverridesNoIntactDisk`). A disk that has lost both tombstones and the frame of a split therefore lacks the child's writes, in a listed span.

**Rejected.** Skipping every write that is older than the key's object is shorter. But an import may give an object any time, and then a later put would be lost. That comparison remains only where the positions are lost together with log frames or tombstones.

**Cost.** None for an intact disk.

**Tests.** `TestSalvageWithoutRangeRecordsFollowsAKeyAcrossRanges` and `TestSalvageWithoutRangeRecordsKeepsAnObjectThatNoLoggedPutHasWritten`.
