# A resumed restore of a bucket dropped garbage entries, and a long history took quadratic time

**Found by** independent model-run tests of backups and of the limits.

**How it showed.** A client replaced restored objects between two runs, and the second run acknowledged their garbage entries, so the bytes leaked.
With 30,000 versions of one key in the queue, the command wrote nothing for a long time.

**Cause.** Each run first removed every entry that matched the backup, whether or not it went on to restore that key. It compared each entry with all versions of its key.

**Fix.** An entry is deleted by the log entry that stores its location. Imported records find theirs when they apply, and an imported write names them, because a scan
per write would be quadratic again. `zephyr import` and `versions import` had the opposite fault, and left such entries in the queue. The command looks locations up in a set.

Removing the entries before or after the load cannot be right for a key that a client takes in between: one order leaks, and the other frees live bytes.

My first version kept the old comparison, in which empty locations are equal, and so spread a leak to both imports. A second model-run test found that. An object without a
location now matches only an entry with its `modified_at`, size and checksum, which `TestObjectWithoutALocationReclaimsOnlyItsOwnGarbage` checks.

With `--as`, the entries are under other keys, and were still removed first, so a client that took such a key of the copy leaked its bytes. The command now first moves them to the keys of the target, with their
times, where the load deletes them in the same way. It moves none to a key that already has the location, and records the move as an import, so that a delayed run adds no entry again.

My first version moved every entry, and an independent model-run test freed live bytes with it in two ways. The original had withheld an entry because another version has its location, and the copy's taken key did not.
And a second copy took the entries of a first one that was still loading. An entry is now only removed if the original or any copy has its location or an unacknowledged change of the key, or is loading.
The command checks that again after each batch that it has copied, and reads the copies after its claim, so one of two concurrent restores removes the entry.

The same test found that `restore --cell` brought the removed entries back from an earlier backup, while the copy lived in a surviving cell. The target now records each bucket from which it takes entries. The restore of a cell
reads those records from all other ranges, and deletes the entries whose location a copy has before it opens their range. A backup that runs beside a bucket's restore can have both the entry and the copy,
so the backup's records count too, also in the restore of a cluster.

The next test showed that this was one direction of three. A cell also goes back to objects that were deleted since the backup, whose entries the copy's queue has, or whose bytes the copy shares. And a running copy has only
the entries of the keys that it has yet to load. The links between buckets are now symmetric, so the second of two lost cells finds them too. The command acknowledges the copy's entries, drops its own where the copy's
queue has them, and keeps a range closed that shares live bytes or has an unfinished copy, until `--allow-shared-bytes`. That test also found that a moved entry raised the target's versions by the gap of a recovery, so that a recovery which
missed the move issued versions again. A moved entry now gets a revision of 24 bits, with an offset for its bucket, and one without a location is only removed.

At first, a cell's restore skipped an unavailable range if its backup had neither garbage nor patches, so that an unrelated outage would not block it. An independent model-run test stopped two voters of a copy, and the
original came back beside it. Its next delete enqueued the copy's bytes. The command now also needs those ranges if the backup has a location in the cell's keys. No manifest counts locations, so it reads the files up to the first one,
and only if a range is unavailable. `--empty` assumes that loaded records have locations. The refusal now precedes the replacement, except for a range with a store outside its cell: the replacement itself may supersede the leftover
of a migration, which never answers. The check before the load covers the rest.

**Cost.** Files cannot delete a record, so keys with garbage entries are loaded through the log. Before version 6 no load deletes an entry, so they are still only removed.
A cell's restore asks every working range of the other cells. If its backup has garbage or locations, it needs the others too, or `--confirm-no-new-copies`. It opens the ranges of a bucket with copies last, and before version 6 it asks for the finalization if it must remove an entry.

**What remains.** A taken key leaks its bytes if its entry was only removed and the other bucket then does not need it. No single range sees both buckets, and the alternative frees live bytes.
`zephyr recover` from a replica that has missed the bucket's restore also brings the entries back. A recovered range serves at once, and its records of the copy are lost with the rest. A fix would have to keep it closed
until a command has asked all other ranges, of which several are usually unavailable then. I have not built that.
Two narrower cases of going back remain too. A cell's restore does not search for copies without a record. And the restore of a cluster from a partial backup removes the entries, but does not refuse an original that is live again beside its copy.

An independent model-run test found one more case on real processes, in two of two runs. With two lost cells, `readCopies` takes every span that no controller lists for the other lost cell's. A surviving range whose three stores are down is unlisted too once its
controller has restarted, so its copy is missed and the command exits with 0. The fix would skip only the spans that the root's map gives to a lost cell. It is not built, and has no test.

**Tests.** `TestCellRestoreWithLocationsNeedsEveryRangeOrAConfirmation`, `TestUnavailableRangeIsRefusedBeforeTheReplacementUnlessItMigrates`,
`TestCopyThatAClientTakesListsNoLocationOfTheOriginal`, `TestCopyThatAClientTakesListsNoLocationOfAConcurrentCopy`, `TestCellRestoreEnqueuesNoLocationOfACopy`,
`TestCellRestoreRevivesNoObjectWhoseBytesACopyWouldFree`, `TestMovedGarbageRaisesNoVersionBeyondWhatARecoverySkips`, `TestRestoreRemovesTheGarbageThatACopyHasTakenOverDuringTheBackup`, `TestCopyOfABucketKeepsTheGarbageOfAKeyThatAClientTakes`, `TestCopyOfABucketGetsNoGarbageOfTheLocationsThatItHas`,
`TestBucketRestoreUndoesNoWriteBesideItsAttachments`, `TestImportedRecordsSkipHistoriesAndReclaimGarbageFromVersion6` and `TestOnlyASuccessfulWriteReclaimsGarbage`.
