# A lifecycle pass acted on a history that had changed

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** A user deleted a key's latest version during a pass. The pass removed the delete marker that had just become the
latest, and the deleted object returned. By reading, `NewerNoncurrentVersions` also counted versions that were deleted pages ago.

**Cause.** The pass relies on a new revision after a promotion, which a marker did not get. It kept its list of a key's newest versions
across pages, between which it can wait for minutes.

**Fix.** The store gives a promoted marker a new revision, but only from cluster version 6. So the gateway deletes a noncurrent marker with
`if_latest_version`, which an earlier cluster refuses, and then keeps the marker. If that condition fails, the range has version 6, and
the retry needs only the revision. Otherwise the markers of a busy key would never expire. The newest versions are listed for each page.
No condition covers the other versions of a key, which needed [a later fix](gateway-expiry-count.md).

**Cost.** One more read for each noncurrent marker.

**Tests.** `TestExpiryKeepsADeleteMarkerThatHasBecomeTheLatest`, `TestOnlyNoncurrentMarkersWaitForTheFinalization`,
`TestMarkerOfAKeyThatChangesBeforeEachWriteExpires` and `TestExpiryCountsTheNewerVersionsForEachPage`.
