# A slow PUT destroyed the null version after versioning was read as enabled

**Found by** an independent model-run test of the gateway's fixes.

**How it showed.** A gateway was killed between enabling versioning and fencing the writes in progress. GetBucketVersioning answered `Enabled`.
A PUT whose body ended 10 s later replaced the null version.

**Cause.** A fix had moved the reading of the bucket from after the body to before it. The fence then was the only protection of a whole upload.

**Fix.** A PUT, copy or completion also reads the bucket after its content is stored. The first reading stays, because it refuses a missing
bucket and detects a replaced one before the body is consumed.

**A second fix.** A setting was still visible before its fence had ended. If that call failed, a write that was delayed between its last reading and its commit
followed the old setting. The change now marks the bucket's record until its fence has ended. GetBucketVersioning, GetObjectLockConfiguration and
GetBucketLifecycleConfiguration finish a marked fence before they answer. Other requests do not, so a full store fails no read of an object.

Two designs were rejected. With the protocol of a bucket's deletion, each write would fail the change, so a busy bucket could never change. Reporting the old setting
until the fence has ended is wrong for a suspension, whose writes would destroy null versions while the answer is still `Enabled`.

Other writes follow the new setting at once, so the version ID of a PUT can reveal a change that no call has confirmed or reported.

**Cost.** One more cached read for each upload, and one more write for each change of the settings. After a change has failed, a full store refuses those three reads while a write is in progress.

**Tests.** `TestUploadFollowsVersioningThatWasEnabledWithoutAFenceDuringItsContent`, `TestWriteFollowsVersioningThatAClientHasRead` and `TestOnlyTheFirstReadOfUnfencedSettingsFences`.
