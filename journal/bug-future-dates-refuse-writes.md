# A clock that was ahead causes a later write outage

**Found by** the work on [wrong clocks](wrong-clocks.md), which documented it as a limit.

**Symptom.** If writers and leaders were both ahead for more than 65,536 writes, a store refuses all writes when the correct time reaches those dates.

**Cause.** The history of expired requests lists only that many by their hashes. Of the rest it keeps the dates, and must refuse any write that could be one of them.

**Not fixed.** Telling them from new writes takes a hash of each until its date has passed, which does not fit bounded memory. Keeping those hashes on disk would work, and was not built.

**Test.** `dedup.TestKnownBugExcessOfFutureWritesRefusesNewOnesAtTheirDates`.
