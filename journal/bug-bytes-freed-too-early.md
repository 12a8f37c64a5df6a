# A restored object had no bytes, and a wrong clock shortened the retention

Found by an independent model-run test of the S3 gateway, and by reading the journal.

## How it showed

A backup older than `--retention` restored without a warning. An object that had been replaced since was listed, and its GET got 500. By reading, a cache whose clock was ahead listed garbage before its `min_age`.

## Cause

Nothing compared the restored records with the directory. `min_age` depended on the clock of one cache alone.

## Fix

A restored cluster [must adopt the directory](bug-gateway-restored-cluster.md). That fails and names each record without bytes, unless the operator asks to delete those records. So no gateway lists such an object.

An entry must now have `min_age` by the clocks of both the cache and the replica. The gateway also checks it by its own.

## What remains

The bytes themselves do not come back. A backup has only records, a client has replaced or deleted the object, and `--retention` promises to free its bytes afterwards. Keeping them for every backup would break that promise, and the cluster cannot learn that a backup's files were deleted.

The time of replacement is the leader's. A leader accepts a write only within 30 s of its `first_sent_at`, so its error shortens the age by at most that, unless the writer's clock is wrong too.

## Cost

A clock that is behind delays collection. `GarbageScan` has one more field.

## Tests

`TestRestoredClusterMustAdoptDirectory`, `TestRetentionHoldsWhenClocksOfClusterAreAhead`, `TestMinAgeHoldsUnlessTheClocksOfCacheAndStoreAreBothAhead`.
