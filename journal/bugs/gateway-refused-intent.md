# A DELETE whose intent was refused was slow, and could destroy the null version

**Found by** an independent model-run test of the gateway's fixes. [An earlier fix](gateway-delete-without-intent.md) had left the case of a full disk open.

**How it showed.** An account limit refused the intent of a DELETE, which was then delayed while versioning was enabled. It removed the null
version and added no marker. At a store's disk reserve, a DELETE took 3.5 to 19.4 s.

**Cause.** After any `resource_exhausted`, the deletion went on without anything that a change of the bucket could fence. It did so only once
the client had stopped repeating the refused intent.

**Fix.** A full store takes no record, but all gateways share a directory. The deletion announces the key and the revision that it requires in a
file there, and then reads the bucket. A change of the settings updates each announced revision, before its write and after it. If a full store
refuses the first of these fences, the change fails and stays invisible. No clock is involved, and the reason of the refusal no longer matters.
The intent's first call has a timeout of 0.5 s. Only an unanswered call is repeated, with a longer one.

Falling back only for a full disk would have kept the bug there, and the client's error does not name that reason. A gateway on an outdated copy of
the directory shares no announcements with the others.

**Cost.** A batch of such deletions takes two fsyncs and one more cached read, and fails if the gateway's own disk has no free block. A DELETE with
`versionId=null` needs no announcement.

**Tests.** `TestDeleteWithoutAnIntentKeepsTheNullVersionOnceVersioningIsEnabled`, `TestVersioningStaysUnsetWhileAFullStoreRefusesTheFenceOfADelete`,
`TestUnansweredDeleteWithoutAnIntentIsFenced` and `TestIntentOfAnUnversionedDeleteHasAShortTimeoutAndIsRepeatedOnlyWithoutAnAnswer`.
