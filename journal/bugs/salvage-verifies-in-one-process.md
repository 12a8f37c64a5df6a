# A salvage or a partial backup verifies every file from one process

**Found by** [the work on backups of a fleet](../fleet-backups.md#what-stands-in-the-way), from the code.

**How it shows.** It has not been observed. At the size of a fleet, the command's one process would be the limit. A backup's list of segments also grows by one entry per 16 ranges.

**Cause.** Both commands read every file of the previous backup before they planned a segment, so that their result can be restored.

**Fix of the partial backup.** Stores of version 6 verify each file that their export reuses, so those were read twice. In a finalized cluster the command now verifies only the parts that it keeps for skipped spans. With one lost cell, that is this cell's share. Stores of earlier versions do not verify them, so there it still reads everything.

**The salvage is open.** It keeps nearly all parts of a fleet's backup, and has no cluster that could read them. Keeping them unread would make the result fail at its restore, where today a damaged part becomes a reported gap. A fix would spread the reading over several machines.

**Tests.** `TestPartialBackupOfAClusterReadsOnlyThePartsThatItSkips`, `TestPartialBackupOfAClusterKeepsAndReusesNoDamagedPart` and `TestPartialBackupLeavesTheVerificationToTheStoresFromVersion6On`. `TestKnownBugSalvageOfAFewKeysReadsTheWholePreviousBackup` shows the rest.
