# A power loss removed backups whose URL needed two new directories

**Found by** an independent model-run test of the operator's tools. The third release has it too.

**Symptom.** Backups to `file:///share/backups/zephyr` succeeded while `backups` was new. On a file system that drops unsynced writes, a power loss then removed them at 25 of 30 URLs.

**Cause.** The command created all missing directories, and synced only the parent of the last one.

**Fix.** It syncs the parent of each. None of 10 URLs lost its backups.

A second such test found that a repetition took a directory whose sync had failed for a durable one. That directory is now removed. One that a command leaves if it is killed just before the sync still counts as durable.

**Cost.** One sync for each new directory.

**Tests.** `TestCreateSyncsTheParentOfEachNewDirectory` and `TestCreateLeavesNoUnsyncedDirectory`.
