# A lifecycle rule deleted objects long after its removal

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** A gateway was paused while it checked that the rules were unchanged. A user removed the rule. 45 s later the gateway resumed,
and deleted 100 objects.

**Cause.** The deletes took their `first_sent_at` after that check, so Zephyr's retry window did not count the pause. The abort of uploads checked
only once for a whole bucket.

**Fix.** The reading of the rules is the pass's [write check](gateway-abandoned-settings.md), so it follows the date of each write. It also follows the
intent of a current object, which the change of the rules fences. `DeleteVersion` has no condition on an attachment, so a noncurrent version can
still expire within the retry window of 30 s, and so can an upload. A pass that is not delayed stops at once.

**Cost.** One more cached read for each expired current object and upload.

**Tests.** `TestCurrentObjectDoesNotExpireAfterTheRemovalOfItsRule` and `TestEachExpiryIsDatedBeforeAReadingOfItsRule`.
