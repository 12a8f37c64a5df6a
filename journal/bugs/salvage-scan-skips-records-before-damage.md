# A scan of salvage skipped the intact records before a damaged file

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** a new test of the project, whose result depended on a background merge.

**Symptom.** A scan of a damaged disk lacked a readable record. The export has its own scan and was not affected. But this one finds the highest stored version, by which disks are ordered, and the damaged files of garbage records. No wrong backup was observed.

**Cause.** The scan continued behind the span of each damaged file. An iterator reports that file when it opens it, which can be before it has returned the lower keys of other files.

**Fix.** It first visits the keys between the last returned one and the damaged span.

**Test.** `TestRecordsBeforeADamagedFileAreVisited`.

**Cost.** One more scan before each damaged file, which was not timed.
