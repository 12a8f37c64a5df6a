# All concurrent conditional deletes of one object succeeded

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** Four clients sent DELETE with the same `If-Match` in a bucket without versioning, and up to four got 204.

**Cause.** A missing object was a success before the condition was looked at, also in the retry after a lost `if_revision`.

**Fix.** With `If-Match`, or `ETag` in DeleteObjects, a missing object gets `NoSuchKey` and a missing version `NoSuchVersion`. The
conditions on size and time alone still succeed on a missing key, as the AWS SDK documents for them. DeleteObjects also refuses an empty
`VersionId` now, as DELETE does. It had deleted the current object.

**Cost.** A client that repeats such a delete after a lost response gets 404.

**Tests.** `TestExactlyOneConditionalDeleteSucceeds` and `TestDeleteObjectsRefusesAnEmptyVersionID`. `TestConditionalReadsAndDeletes`
had required the success.
