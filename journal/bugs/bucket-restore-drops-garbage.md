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

**Cost.** Files cannot delete a record, so keys with garbage entries are loaded through the log. A move raises the versions of the target's range to those of the entries. Before version 6 no load deletes an entry, so they are still only removed.

**Tests.** `TestCopyOfABucketKeepsTheGarbageOfAKeyThatAClientTakes`, `TestCopyOfABucketGetsNoGarbageOfTheLocationsThatItHas`,
`TestBucketRestoreUndoesNoWriteBesideItsAttachments`, `TestImportedRecordsSkipHistoriesAndReclaimGarbageFromVersion6` and `TestOnlyASuccessfulWriteReclaimsGarbage`.
