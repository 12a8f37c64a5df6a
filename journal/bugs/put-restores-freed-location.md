# A conditional put restored a freed location

**Found by** reading, and shown by an independent model-run test that followed up the known issues.

**How it showed.** A front end read an object, a mover relocated it with `Update`, and the collector freed the old bytes. The front end's `Put` with `if_version` then
stored the old location and enqueued the new one. Separately, a put enqueued a location that an attachment of its key still had.

**Cause.** An `Update` keeps the version. A write compared the location that it enqueued only with those in its own request.

**Fix.** From range version 6 on, an `Update` that enqueues a location adds its hash to the object, and a write that reads the object refuses to store such a location.
The list has 16 hashes. Once it is full, a put with the object's size and checksum and another location needs `if_revision` or `if_location`. Refusing every
put with `if_version` after a relocation would have been simpler, and would have failed the owner's overwrites for good. The hashes first appeared in protobuf responses as an unknown field, which the promise check caught, so `AppendObject` leaves them out.

The listing of the garbage queue withholds an entry whose location the object, a version or an attachment of its key has. A check in the write would have read all of those on every replica, and blocked the range's log meanwhile.

**What remains.** A write without a condition can store a location that a put or delete has enqueued. Its entry is withheld from then on, but a collector may have listed it before.
Refusing that would need a record of every location that a key has ever had, which no delete could remove, and a read in every put. The listing reads at most 2.5 MiB of a key's versions
and of its attachments, because a page must end, and withholding the entries of larger keys would leak their bytes.

**Cost.** 11 bytes for an object's first relocation, and 8 for each further one. A garbage listing makes three more seeks per key, which raised its time in the store from 1.5 to 5.4 µs per entry, with 100,000 keys in memory.

**Tests.** `TestWriteStoresNoLocationThatAnUpdateHasEnqueued` and `TestGarbageListingHasExactlyTheEntriesWhoseKeyLacksTheirLocation`.
