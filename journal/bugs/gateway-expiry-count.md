# A lifecycle rule expired a version that had become one of the newest

**Found by** reading. [An earlier fix](gateway-lifecycle-stale-decisions.md) had left it open.

**How it showed.** A pass counted the newer versions of a key for `NewerNoncurrentVersions`. A client deleted one of them, and the pass then expired
a version that the rule now kept.

**Cause.** The count and the deletion are two calls.

**Fix.** `if_latest_version` would miss the deletion of a noncurrent version, and needs cluster version 6. So the pass [announces](gateway-refused-intent.md)
the versions that it has selected, and counts again. A client's deletion of a version changes the announced revisions of its key before it succeeds.

At first `Update` could not change the revision of a delete marker, so a noncurrent marker still expired on the outdated count. From range version 6 on, a marker accepts an `Update`
that has `if_revision` and stores nothing. No marker expires by a count before that version. Waiting for the pass's retry window instead would have made the fence depend on clocks.

**Cost.** Two fsyncs for each page of such a rule, and one listing of a normally empty directory for each request that deletes versions. A full
store can [refuse the fence](gateway-refused-fence.md).

**Tests.** `TestExpiryKeepsAVersionThatHasBecomeOneOfTheNewest`, `TestExpiryKeepsADeleteMarkerThatHasBecomeOneOfTheNewest` and `TestDeleteMarkerAcceptsOnlyAnUpdateOfItsRevisionFromVersion6`.
