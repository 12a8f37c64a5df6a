# A salvage or a partial backup verified every file from one process

**Found by** [the work on backups of a fleet](../fleet-backups.md#what-stands-in-the-way), from the code.

**How it shows.** It has not been observed. At the size of a fleet, the command's one process would be the limit. A backup's list of segments also grows by one entry per 16 ranges.

**Cause.** Both commands read every file of the previous backup before they planned a segment, so that their result can be restored.

**Fix.** Stores of version 6 verify each file that their export reuses, so those were read twice. In a finalized cluster a partial backup now verifies only the parts that it keeps for skipped spans.

A salvage keeps nearly all parts of a fleet's backup. Keeping them unread would make the result fail at its restore, where a damaged part now becomes a reported gap. So both commands have the stores of a running cluster
read them, with the request by which a restore verifies files, two per store at a time. A salvage needs `--endpoint` for that, because its disks name no cache. After any failure of a store the command reads that part
itself, so a store that cannot reach the files causes no gap. With a backup of 12 MiB and one of two cells lost, the salvage's process read 13 MiB without the flag and 1.0 to 1.4 MiB with it, and that of a partial backup none.

**Cost.** One more listing of the ranges. A partial backup that cannot reach the native ports waits for its calls to time out, once.

**What remains.** Without a running cluster of version 5 or later, no other machine can read the files. The command still reads and writes the list of parts.

**Tests.** `TestStoresVerifyThePartsThatASalvageKeeps`, `TestPartialBackupOfAClusterReadsOnlyThePartsThatItSkips`, `TestPartialBackupOfAClusterKeepsAndReusesNoDamagedPart` and `TestPartialBackupLeavesTheVerificationToTheStoresFromVersion6On`.
