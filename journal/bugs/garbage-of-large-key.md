# The garbage queue listed a location that a very large key still had

**Found by** reading [the fix that withholds live locations](put-restores-freed-location.md).

**How it showed.** An object and an attachment of one key shared a location, and the object was replaced. Behind 2.5 MiB of other attachments, the listing missed the attachment, and a collector freed its bytes.

**Cause.** The listing stopped reading a key's records at the limit of a page, and took the unread ones for having other locations.

**Fix.** An entry is listed only if the listing has read all records of its key. The limit is now 32 MiB, beyond which the key's entries stay in the queue. The listing keeps a hash of 8 bytes for each record.

**Rejected.** A key can have a million versions and a million attachments, or over 20 GB, and a scan has about a second. So without a limit, every pass would end at such a key. A check
over several pages has several views, and a write can pass a location from a record that is still unread to one that has been read. An index of locations would add a write to every version, and existing keys would lack it.

**Cost.** In memory, a page took 5 ms for a key with 20,000 versions, and 33 to 43 ms with 100,000. The bytes of a key beyond the limit stay allocated until it shrinks.

**Tests.** `TestGarbageListingWithholdsALocationOfALargeKey`, `TestGarbageListingHasExactlyTheEntriesWhoseKeyLacksTheirLocation` with random limits, and `TestKnownBugGarbageOfAKeyBeyondTheReadLimitWaitsUntilItShrinks`.
