# An abandoned gateway request reverted a bucket's settings

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** A gateway was paused during PutBucketVersioning or PutBucketLifecycleConfiguration. The client gave up and stored
the opposite setting through another gateway. The first gateway then lost its `if_revision`, read the bucket again and applied its
change. Later PUTs destroyed versions, and a replaced rule deleted objects.

**Cause.** [The check of the client's connection](gateway-abandoned-deletes.md) was a call at each write of an object. The writes of
settings, buckets and uploads lacked it.

**Fix.** The check is in a wrapper of the Zephyr client, so every write has it. The four writes that finish or undo an earlier one of
the same request opt out: the release of an intent, the fence after a change of settings, and the removal of parts and of uploads.

**Cost.** One `getsockopt` for each write.

**Tests.** `TestNoRequestWritesAfterItsClientHasGone` and `TestAbandonedChangeOfSettingsIsNotRepeatedAfterAConflict`.
