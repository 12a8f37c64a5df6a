# One ListVersions crashed every replica of a range

An independent model-run test compared the new calls with a model on real processes, and drew their arguments from keys with zero bytes.
After about 300,000 operations, three stores exited within half a second with the same panic in `findCommonPrefix`.

The request had `start_after_version`, and a `prefix` that was its `start_after` followed by a zero byte. `GetVersionsStart` decided that
`start_after` names a listed key by comparing the first key of the listing with the successor of `start_after`. That also holds if the
successor is the prefix itself. The scan then started at a key that is shorter than the prefix. Without a delimiter it returned that key's
versions, although they are outside the prefix. With one it sliced beyond the key, and the cache's retries took the panic to the other replicas.

`GetVersionsStart` now also requires that `start_after` has the prefix. `TestVersionsStartStaysInPrefix` shows it. A store no longer trusts
the cache in this: it refuses a scan of versions that starts outside its prefix (`TestVersionScanRefusesStartOutsidePrefix`). The scan of `List` already
starts at the higher of the two.

## A span that ended beyond the last range

The same test then sent random spans and forged page tokens. It found no other crash, but a pass of `ListChanges` never ended if `span.end` was
the byte 0xfe followed by any other. The bound of that end was above the last range's, so the cache looked for a further range and answered `unavailable`.
`Records.GetSpan` now ends with the last range (`TestSpanOfRecordsEndsWithinTheLastRange`).
