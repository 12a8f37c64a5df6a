# A salvage or a partial backup verifies every file from one process

**Found by** [the work on backups of a fleet](../fleet-backups.md#what-stands-in-the-way), from the code.

**How it shows.** It has not been observed. At the size of a fleet, the command's one process would limit both commands. A backup's list of segments also grows by one entry per 16 ranges.

**Cause.** Both commands read every file of the previous backup that they reuse, so that their result can be restored.

**It is open.** A fix would spread that reading over several machines.

**Tests.** It has none.
