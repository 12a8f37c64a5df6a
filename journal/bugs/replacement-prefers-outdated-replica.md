# The restore of a cell gave a migrating range an older state than the backup had

**Found by** a reading of [the design](../lost-cells.md#what-stands-in-the-way), and then shown in a scenario. On real processes, it needs a partition between the cells while the last entry of the migration is being synced.

**How it showed.** A store missed the last step of a migration, and the target cell was lost later. `restore --cell` asked for a recovery from that store's replica,
and loaded nothing into the recovered range. The writes between the migration and the backup were lost.

**Cause.** The controller objected to every range with a replica of a migration, and knew nothing of the backup.

**Fix.** After an objection, the command sends the lowest and highest log position that the backup has for the keys of each such range. A part of another range
counts as newer if its generation is higher. The controller inspects the replicas as a recovery would, and drops its objection if all of the backup is newer than the best one.
Generations alone would not do, because a range takes writes in its joint configuration.

**A wrong guess** was that a listing shows such a range in the lost cell. It shows it in the cell that lists it, which only real processes revealed.

A store with such a replica cannot create the new range, and in a cell of three stores each may have one. If no store is left, the controller removes those replicas after the replacement.

**Cost.** One more listing of the ranges, and a scan of each replica. The new field needs cluster version 6.

**Limits.** Before version 6, and if a partial backup is newer for only some keys of the range, the command still asks for the recovery, and names the possible loss.
`zephyr recover` itself knows of no backup.

**Tests.** `TestReplacementPrefersANewerBackupToTheReplicaOfAMigration`, `TestReplacementPrefersTheReplicaOfAMigrationToAnOlderBackup`,
`TestReplacementRemovesTheReplicasThatBlockItsRange` and `TestComputeBackupPositions`.
