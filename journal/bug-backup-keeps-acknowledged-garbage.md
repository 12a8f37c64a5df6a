# The garbage records of one key can come from several moments of a backup (open)

**Found by** an independent model-run test of backups, [as an observation](bug-import-input-and-dump.md).

**Symptom.** If one key's garbage records fill several parts, the backup can have a record that was acknowledged before the moment of the key's object. No unacknowledged record is missing, and no version is both live and garbage. The restored cluster hands out the record again, as it does with each one that was acknowledged after the backup.

**Cause.** Each part is one request, with its own view of the storage engine.

**Options.** None was built.

| Option | Cost |
| --- | --- |
| One part for all records of a key | A client could take a store past `--memory`. |
| One view for several requests | A new kind of state in the store, which pins memtables and files while it waits for the repository and the command. |
| Repeat the key's parts until two rounds agree | The backup need not end while a collector runs. |

**Test.** `TestKnownBugGarbageOfOneKeyComesFromSeveralMoments`.
