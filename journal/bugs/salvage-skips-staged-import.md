# Salvage ignored staged import files if range records were damaged

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** reading the code during [an earlier fix](salvage-skips-writes-without-range-records.md).

**Symptom.** A store had staged the files of an import and logged its entry, but not applied it. With damaged descriptors or positions, the salvage lacked those objects and the conditional writes to them. The span was listed.

**Cause.** An installation reads the records of its range, so the replay took every upload for a missed one.

**Fix.** The entry has the range's descriptor. Salvage writes the records anew in its working copy, and installs the files as for an intact disk. Their objects are then ordered against another copy by their versions.

**Wrong guess.** Overwriting the two records was not enough, because their lookup still opened the damaged file. The replay first deletes all local records, which it has read by then.

**Cost.** One more flush for each such upload.

**Test.** `TestStagedUploadIsInstalledDespiteDamagedRangeRecords`. It was not shown with real processes.
