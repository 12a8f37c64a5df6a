# A gateway's DELETE followed settings that had changed

**Found by** two independent model-run tests of the S3 gateway.

**How it showed.** A DELETE had read a bucket without versioning and was delayed. Versioning was enabled and a later version written.
The DELETE then removed the null version for good and added no marker. Separately, a DELETE that added a marker and the deletion of its
bucket both succeeded.

**Cause.** A change or deletion of a bucket reaches the writes in progress through their intents, and these two deletes had none.

**Fix.** Every deletion of a current object has an intent, and reads the bucket after it. The first plan was `if_latest_version` on the
`DeleteVersion`. That misses the case without a later version, in which a client can read the object after the enabling and still
find no marker. It would also have needed cluster version 6.

**What was left.** A store at its disk reserve refuses the intent, and only deletes free its space. [An announcement in the directory](gateway-refused-intent.md)
now replaces it.

**Cost.** One more write for each deleted current object. In three alternating runs on 4 CPUs of a busy host, DeleteObjects of 1,000 keys fell
from 18 to 24 requests per second to 9 to 14, and of 10 keys from 165 to 196 to 126 to 142.

**Tests.** `TestDelayedDeleteKeepsTheNullVersionOnceVersioningIsEnabled`, `TestExactlyOneOfDeleteMarkerAndBucketDeletionSucceeds`
and `TestDeleteAtTheDiskReserveKeepsANullVersionThatHasASuccessor`.
