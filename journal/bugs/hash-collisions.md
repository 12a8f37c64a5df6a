# A hash counted as identity

Found by independent model-run tests of the caches and of earlier leads.

## How it showed

XXH3 is a sum of simple terms, so a user can compute colliding inputs in microseconds.

- A put was acknowledged, was never applied, and got another bucket's object as `previous`. A reused request ID with
  another location was acknowledged too.
- A List returned a deleted object and omitted a live one.
- Gets of 50,000 missing keys with one hash raised another tenant's median from 5 ms to over 0.8 s.

## Cause

Deduplication, the stores' cache of encoded pages and the caches' entry table all trusted an unkeyed XXH3. The guarantees
assumed that "hashes do not collide", which holds for chance and not for chosen input.

## Fix

- A request and its payload are each identified by 128 bits of SHA-256. The payload had 64 bits, and a collision of 64
  bits takes only 2^32 trials with any hash.
- A cached page is found by the whole SHA-256 of its records.
- The entry table uses SipHash with a secret of the process. `hash/maphash` is faster, but its seed cannot be chosen, so
  evictions in the simulation would not replay. The witnesses keep XXH3: their buckets have a fixed size, and a
  collision there costs only a miss.
- The same mistake was in the 32-bit hash by which accounts are shed: a customer could choose a bucket name that shares
  another's, and have that one shed with its own flood. It is now a SipHash under the cluster ID.

Old deduplication records have no key, so they cannot be hashed again. Refusing every write dated before the upgrade
would have been safe, but a retry would not get its first result. So a cache sends both kinds of hash, and each record
says which kind it has. That flag is needed: a user can give an XXH3 any value, including the SHA-256 of another write.
A write can therefore still collide with a record from before the upgrade, for the 65 s at most that a store keeps it.

## Cost

A deduplication record takes 8 more bytes on the disk, which needs disk format 3. A write takes 39 more bytes to its
store, 9 more in the log, and a second lookup in the index. [The cost of the fixes](../cost-of-fixes.md) has the timing.

## Tests

`TestKeysWithOneXXH3AreDifferentRequests`, `TestBodiesWithOneXXH3AreDifferentPayloads`,
`TestRecordsWithOneXXH3HaveTheirOwnPages` and `TestKeysWithOneXXH3NeedFewProbes` use real collisions.
`TestLegacyHashMatchesOnlyLegacyRecords` and `TestFixturesOpenWithEveryKey` cover the retry across an upgrade.
