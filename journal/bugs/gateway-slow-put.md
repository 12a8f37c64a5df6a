# A slow PUT destroyed the null version after versioning was read as enabled

**Found by** an independent model-run test of the gateway's fixes.

**How it showed.** A gateway was killed between enabling versioning and fencing the writes in progress. GetBucketVersioning answered `Enabled`.
A PUT whose body ended 10 s later replaced the null version.

**Cause.** A fix had moved the reading of the bucket from after the body to before it. The fence then was the only protection of a whole upload.

**Fix.** A PUT, copy or completion also reads the bucket after its content is stored. The first reading stays, because it refuses a missing
bucket and detects a replaced one before the body is consumed.

**What is left.** A setting is visible before its fence has ended, as in the previous release. If that call fails, a write that is delayed between
its last reading and its commit follows the old setting. Two designs were rejected. With the protocol of a bucket's deletion, each write
would fail the change, so a busy bucket could never change. If each reader finished a pending fence, a full store would fail reads.

**Cost.** One more cached read for each upload.

**Tests.** `TestUploadFollowsVersioningThatWasEnabledWithoutAFenceDuringItsContent` and `TestKnownBugDelayedCommitMissesVersioningThatWasEnabledWithoutAFence`.
