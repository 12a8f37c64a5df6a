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

**Cost.** Files cannot delete a record, so keys with garbage entries are loaded through the log. A move raises the versions of the target's range to those of the entries. Before version 6 no load deletes an entry, so they are still only removed.
A cell's restore whose backup has garbage needs every range of the other cells, or `--confirm-no-new-copies`. It opens the ranges of a bucket with copies last.

**What remains.** A taken key leaks its bytes if its entry was only removed and the other bucket then does not need it. No single range sees both buckets, and the alternative frees live bytes.

**Tests.** `TestCopyThatAClientTakesListsNoLocationOfTheOriginal`, `TestCopyThatAClientTakesListsNoLocationOfAConcurrentCopy`, `TestCellRestoreEnqueuesNoLocationOfACopy`,
`TestRestoreRemovesTheGarbageThatACopyHasTakenOverDuringTheBackup`, `TestCopyOfABucketKeepsTheGarbageOfAKeyThatAClientTakes`, `TestCopyOfABucketGetsNoGarbageOfTheLocationsThatItHas`,
`TestBucketRestoreUndoesNoWriteBesideItsAttachments`, `TestImportedRecordsSkipHistoriesAndReclaimGarbageFromVersion6` and `TestOnlyASuccessfulWriteReclaimsGarbage`.
