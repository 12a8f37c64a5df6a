# `versions import` and a bucket's restore wrote above clients' versions, and again after deletes

**Found by** independent model-run tests of backups and of the new calls.

**How it showed.** Beside clients, both commands covered delete markers with old objects, hid puts below old markers, and removed null versions
for good, often with exit code 0. A paused run did the same to its own repetition. A repeated run created versions again that a client had removed, with freed locations.

**Cause.** The commands took a key's current object for their progress. `if_absent` holds above a delete marker, a delete had no condition, and
after a `DeleteVersion` a key looks as if it had never been written.

**Fix.** Each write has `if_latest_version`, and names its run. The range checks that run against [the import history](import-undoes-deletes.md) when the write applies.
The command opens its span before its first change, and marks finished keys as loaded twice a second. At version 6 the history records the removal of a latest
version, also if that promotes another. It no longer records a delete marker, which every import now sees in the key itself.

Two simpler designs fail. With the condition alone, a paused write applies once a client has removed what its repetition wrote. A check of the history in the
command has the same gap between its read and its write. The API has no place for a run, so the writes go to the stores, as those of `zephyr import` do.

A second model-run test showed that one more line made a new input, which created the removed versions again. So did the same input after a restore of the cluster. I had kept
that open so that later inputs could add versions. My first guard refused a new input of which the cluster had only some versions. A third test defeated it by relocating the remaining
versions, and by a removal during the check. The guard inferred an earlier import from data that clients change. It now reads the spans that imports have recorded, and refuses
where a restore has dropped them or a key has any version. A fourth test repeated an input after a bucket's restore, whose span began only at its first key. That restore now also records
a span for the whole bucket.

**Cost.** Such a later input needs `--recreate-deleted`, and so does a first one in a restored range or bucket, or between the keys of an earlier import. `versions import` needs the admin certificate, the native ports and cluster version 6. The limits of accounts do not apply to it, so it has `--max-rate`. It shares
the limits of the import history: about 1,000 deletes ahead of it and 2,000 inputs per range. A bucket's restore copies its versions to `--temp-dir`.

A different input could still begin between the check and the first change. The command now reads the spans again after it has opened its own, from which on the ranges record removals for it. A repetition
does so too until a span of its input is loaded, because a refused run leaves an open span. Two overlapping imports that start together can both refuse.

An earlier release has imported with ordinary writes, and an emptied key leaves no record, so no check can tell the repetition from a first import. I first left that open, because a refusal would have made
`--recreate-deleted` the usual command line, whose repetition recreates removed versions far more often. That was an argument against the flag, and not against the refusal. A range that had writes at version 5 now notes that
at its upgrade, and the command then needs `--confirm-first-import`, which starts no new round and so is safe to repeat. Version 4 had no such command.

**What remains.** In a cluster that began at version 6, the command of an earlier release is an ordinary client, whose writes are no import. A `DeleteVersion` of a version that has not arrived yet has no effect, and is not recorded.

**Tests.** `TestBulkLoadsDoNotTrustTheMissingRecordsOfAnEarlierRelease`, `TestUpgradeRecordsWhatTheEarlierVersionHasNotRecorded`,
`TestVersionsImportUndoesNoRemovalAfterAConcurrentImport`, `TestVersionsImportRefusesEveryKeyOfARestoredBucket`, `TestVersionsImportWritesNothingAfterAClient`, `TestDelayedWriteOfVersionsImportHasNoEffect`, `TestChangedInputOfVersionsImportUndoesNoRemoval`, `TestVersionsImportRefusesKeysWithoutARecordOfRemovals`,
`TestImportedWriteFollowsNoDeleteThatItCouldUndo`, and the promise check.
