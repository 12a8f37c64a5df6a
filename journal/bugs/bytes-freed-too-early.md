# A restored object had no bytes, and a wrong clock shortened the retention

Found by an independent model-run test of the S3 gateway, and by reading the journal.

## How it showed

A backup older than `--retention` restored without a warning. An object that had been replaced since was listed, and its GET got 500. By reading, a cache whose clock was ahead listed garbage before its `min_age`.

## Cause

Nothing compared the restored records with the directory. `min_age` depended on the clock of one cache alone.

## Fix

A restored cluster [must adopt the directory](gateway-restored-cluster.md). That fails and names each record without bytes, unless the operator asks to delete those records. So no gateway lists such an object.

An entry must now have `min_age` by the clocks of both the cache and the replica. The gateway also checks it by its own.

## What remains

The bytes themselves do not come back, and no default can change that. Take a backup, replace an object, and wait for longer than the retention. The gateway promises that the old bytes are then gone, and a backup holds only records. So a restore can return them only if one of three things changes:

| Change | Why not |
| --- | --- |
| The default retention is unlimited | Deleted bytes stay for ever and fill the disk, also for those who take no backup. Any finite default has the same gap, later. |
| The collector spares what a backup names | Backups are kept for ever by default, so one backup has that same effect. The cluster cannot see that a backup was deleted or expired by its bucket, and a hold that ends by time is a retention again. |
| `zephyr backup` deletes backups at that age | That destroys the last backup of a cluster whose backups have stopped, in which every object that was not replaced is still readable. |

The bytes need a backup of their own. Blobs are immutable, so a copy of the directory by hard links is one, and copies no bytes. The gateway's README has the steps.

A restored cluster cannot take the directory without `--adopt` either. From its side, a lost cluster looks exactly like a live one whose gateways are stopped during a drill.

The time of replacement is the leader's. A leader accepts a write only within 30 s of its `first_sent_at`, so its error shortens the age by at most that, unless the writer's clock is wrong too.

## Cost

A clock that is behind delays collection. `GarbageScan` has one more field.

## Tests

`TestRestoredClusterMustAdoptDirectory`, `TestLinkedCopyOfDirectoryKeepsBackupRestorableBeyondRetention`, `TestRetentionHoldsWhenClocksOfClusterAreAhead`, `TestMinAgeHoldsUnlessTheClocksOfCacheAndStoreAreBothAhead`.
