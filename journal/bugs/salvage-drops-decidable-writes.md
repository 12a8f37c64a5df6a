# Salvage dropped writes whose outcome the log shows

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** an independent model-run test of the backup fixes, and by reading.

**Symptoms.** One conditional write to a key of a damaged table file cost all later conditional writes of its range. After a split or a merge it cost all later writes, and those of an absorbed range were not listed. Other writes applied although the range had refused them: a condition on a key of a missed import, and an import record or a rejected entry after a lost entry.

**Cause.** The replay knew two states, exact and lost. The first unreadable key ended the exact one, while a missed import did not end it at all.

**Fix.** The replay now decides each condition itself, and knows which keys it cannot know. A write with an unknown outcome is skipped and makes its key unknown, until an unconditional write. Splits and merges go on. A skipped put may have taken a version, so the range's counter becomes an interval, and its later objects get new versions. An `if_version` in the interval of a key's current version has succeeded, unless an earlier version of that key may be the same number. That also makes the interval exact again. A write enqueues no previous value that may be outdated, because its bytes may belong to a live object.

**A bug in the first fix.** It left the listing of a skipped delete or garbage record to the export, which would meet the same damage. An independent model-run test flipped a bit in a Bloom filter, which only lookups read, and got a deleted object back with nothing listed. A failed lookup is now repeated as a scan, and every skipped write marks its range (`TestSalvageListsEveryWriteThatAFlippedBitCosts`).

**Assumption.** A client names only versions that the key has had. One that guesses a neighbouring number can have its refused write applied, in a span that is listed. Without the assumption, nothing on the disk tells whether the unknown put took a version.

**What stays unknown.** A lost entry may have written any key and taken any number of versions. After it, only `if_absent` behind a delete of the same key can be decided. Other conditional writes and imported records are skipped, and the span is listed. A damaged table file costs the flushed objects of its whole span.

**Tests.** `TestSalvageFollowsTheRangesAfterAConditionOnADamagedKey`, and those in `internal/store/salvage/remainder_test.go`. The simulation's salvage check no longer excuses any key in seeds with imports, and passes the cluster ID again.
