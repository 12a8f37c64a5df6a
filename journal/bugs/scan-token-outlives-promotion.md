# A lifecycle rule deleted a version that had just been current

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** A page of a scan ended within a key's history. Before the next page, a user rolled the key back to an old version and overwrote it.
That page had the old `noncurrent_at` with the new revision, so the rule's `if_revision` held.

**Cause.** The token carries the successor's time, because the rule removes that successor before it asks for the next page. The store trusted that time without a check.
The same happened if a page ended at the latest delete marker, which then got its own time as `noncurrent_at`.

**Fix.** The token also has the key's latest version. A promotion requires that this is gone, so the time is valid while that version exists, or while
the latest is an older one that the scan has passed. Otherwise the page reads the actual successor. Comparing revisions alone would have taken each tagged version for a promoted one.

**Cost.** Eight bytes in such a token, and up to four lookups per page. A store of the previous release ignores the time of a longer token, and a test across an upgrade saw a differing `noncurrent_at`.
So until the finalization a token has its old form, whose time is valid only for an object that still has its first revision.

**Tests.** `TestNoncurrentTimeLiesBetweenTheReplacementAndTheNextVersion` and `TestScanKeepsTheNoncurrentTimeWhileItsCallerRemovesVersions`.
