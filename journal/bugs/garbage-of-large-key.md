# The garbage queue listed a location that a very large key still had

**Found by** reading [the fix that withholds live locations](put-restores-freed-location.md).

**How it showed.** An object and an attachment of one key shared a location, and the object was replaced. Behind 2.5 MiB of other attachments, the listing missed the attachment, and a collector freed its bytes.

**Cause.** The listing stopped reading a key's records at the limit of a page, and took the unread ones for having other locations.

**Fix.** An entry is listed only if the listing has read all records of its key. One page reads up to 32 MiB of them, and keeps a hash of 8 bytes for each. At first a larger key's entries stayed in the queue until it shrank.

Now the pages stay at such an entry, with a count of steps in their position, and each advances a [check](../../internal/store/apply/locationcheck.go) in the memory of its replica. The check has up to 65,536 enqueued locations, and marks those
that a record has. Each step has its own view, and a write can pass a location from a record that is still unread to one that has been read. So a step first reads what the engine reports as changed since the last one, as an incremental backup does.
That covers imports and snapshots too, and adds nothing to a write. The step that lists an entry does so as well, so the result holds for its view.

At first passes shared a check. Two independent model-run tests showed that a pass then omitted entries that an earlier pass, or one with a longer `min_age`, had not selected. So the position also has an ID of its pass.

**Rejected.** A key can have a million versions and a million attachments, or over 20 GB, and a scan has about a second. So without a limit, every pass would end at such a key. An index of locations would add a write to every version, and existing keys would lack it.
A check in the background would have to stay current until the next pass, which can be hours later.

**What remains.** The engine no longer knows the changes once it has merged them into its base. The check then begins again, and after the fourth time the pass leaves the key. A check also omits the entries that are newer than its first step, or no pass would leave a busy key.

**Cost.** In memory, a page took 5 ms for a key with 20,000 versions, and 33 to 43 ms with 100,000. A pass over keys of 30, 30 and 140 MiB took about 0.2 s on real processes. Each pass reads a large key whole while it has an entry that is old enough.

**Tests.** `TestGarbageListingWithholdsALocationOfALargeKey`, `TestGarbageListingHasExactlyTheEntriesWhoseKeyLacksTheirLocation` with random limits, `TestGarbageListingChecksAKeyBeyondTheReadLimitInSeveralPages`,
`TestGarbageListingOfALargeKeyNeverHasALocationThatMovesBetweenItsPages`, `TestPassOverTheGarbageOfALargeKeyUsesNoCheckOfAnotherPass` and `TestKnownBugGarbageOfALargeKeyWaitsWhileCompactionsKeepRestartingItsCheck`.
