# A conditional put restored a freed location

**Found by** reading, and shown by an independent model-run test that followed up the known issues.

**How it showed.** A front end read an object, a mover relocated it with `Update`, and the collector freed the old bytes. The front end's `Put` with `if_version` then
stored the old location and enqueued the new one. Separately, a put enqueued a location that an attachment of its key still had.

**Cause.** An `Update` keeps the version. A write compared the location that it enqueued only with those in its own request.

**Fix.** From range version 6 on, an `Update` that enqueues a location adds its hash to the object, and a write that reads the object refuses to store such a location.
The list has 16 hashes. Once it is full, a put with the object's size and checksum and another location needs `if_revision` or `if_location`. Refusing every
put with `if_version` after a relocation would have been simpler, and would have failed the owner's overwrites for good. The hashes first appeared in protobuf responses as an unknown field, which the promise check caught, so `AppendObject` leaves them out.

The listing of the garbage queue withholds an entry whose location the object, a version or an attachment of its key has. A check in the write would have read all of those on every replica, and blocked the range's log meanwhile.

A write without a condition could still store a location that another put had enqueued. That is the worst case, because it also enqueues the newer bytes. A put with `enqueue_previous` reads
the object anyway, so it now adds the replaced location to the list, and every put that reads passes the last four hashes on to its own object. The model test showed
that these hashes leaked into the objects of `Scan`, which appends fields behind them.

**What remains, and why no fix exists.** A key forgets its list at a delete, at a put that reads nothing, and after four more overwrites. Locations are opaque, so only a record of every
location that the key has enqueued tells a stale one from a new one. That record would grow with each overwrite, and would have to outlive the key, because after a delete and its
acknowledgement the range otherwise equals one that never had the location. No store with bounded space can keep it. Checking only the entries that are still in the queue would add a seek to every put, and would
end its protection just when the bytes are freed. The listing withholds a location that was written back, so a loss needs a read that is older than the collectors' `min_age`.

**Versions and attachments.** A second independent model-run test found that a location which `DeleteVersion` enqueues was never remembered. Neither was one that a suspended delete,
an `Update` of a noncurrent version or a write of attachments enqueued. Now the head of a key's history has the last 16 of its versions, and outlives the last noncurrent version for them. The head of its attachments has the last 16 of
those. One step after every operation checks both, and a `WriteAttachments` with a location also reads the object. A field of the log entry asks for this, so earlier logs replay as before.

The current object's list was rejected for them. Each deletion would have rewritten the object, and 16 deletions would have filled the list, after which an upload of the same bytes needs `if_revision`.
A put that names no attachment does not read their head, because that would add a lookup to every conditional put, and an attachment has a condition of its own. The cost is up to 132 bytes per head, one small
record for a key whose noncurrent versions have all been enqueued, and 2 bytes per log entry.

The listing's limit for large keys has [its own entry](garbage-of-large-key.md).

**Cost.** 11 bytes for an object's first enqueued location, and 8 for each further one, which is at most 35 for one that was only put. In three alternating runs on a shared machine, evaluating a plain put took 34 to 42 ns before and 41 to 42 ns after the change for puts, and one with `enqueue_previous` 0.3 and 0.9 µs. Encoding an object of a response takes 3 to 12 ns more. A garbage listing makes three more seeks per key, which raised its time in the store from 1.5 to 5.4 µs per entry, with 100,000 keys in memory.

**Tests.** `TestWriteStoresNoLocationThatAnUpdateHasEnqueued`, `TestWriteStoresNoneOfTheLastLocationsThatItsKeyHasEnqueued`, `TestNoCallStoresOneOfTheLastLocationsThatAnyCallHasEnqueued` and `TestGarbageListingHasExactlyTheEntriesWhoseKeyLacksTheirLocation`.
