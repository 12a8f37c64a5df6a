# S3 gateway: telling copies of the directory apart without a cluster-wide key

## Problem

The released gateway wrote [one generation record](bugs/gateway-stale-copy.md) in each PUT, so a copy of the directory that lacked a blob was always refused. To reach three calls and no cluster-wide key, [a timer](s3-versions-and-attachments.md#the-generation) replaced that write. A snapshot from the last 0.25 s before a crash then passed for current, and a paused gateway could acknowledge writes beside one on a copy. Both lost acknowledged bytes.

The claim that nothing better exists without a fourth call was wrong. It overlooked that the read of the bucket can follow the blob, and share a `Batch` with a write.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The `Put` leaves an attachment, which a later advance deletes | That delete is a fourth call for each PUT, because `Batch` takes no attachments. A paused gateway stays unfenced. |
| A generation in each bucket's record | A hot key, and two copies can each win some buckets. |
| A fixed set of sharded generations | Two copies can each win some shards. |
| A record for each gateway, in one `Batch` with the object's `Put` | A `Batch` has no order, so a fenced gateway would still write its object. |
| A record for each gateway, and a starting gateway writes its own marker into all of them | If a running gateway writes in between, each directory lacks a marker, and both are refused. |
| **A record for each gateway, in one `Batch` with the read of the bucket. A starting gateway changes only their revisions, and one write of the generation decides.** | Chosen. |

[The design page](../examples/s3gateway/DESIGN.md#races-and-crashes) has the protocol. The fence also serves as the request that running gateways answer, so the flag in the generation's record is gone, and an idle gateway polls its own record instead of a shared one.

A PUT now learns only after its body that its bucket was deleted and created again. It then links the blob into a new intent.

## Cost

A PUT again waits for the fsync of a marker and for a third commit. These are requests per second in two alternating runs on 14 CPUs of a busy host.

| Request | Released gateway | With the timer | With writer records |
| --- | --- | --- | --- |
| PUT of 1 KiB | 74, 79 | 95, 151 | 112, 93 |
| The same, 32 clients | 1,050, 1,078 | 1,525, 2,053 | 1,547, 1,408 |

The requests of one gateway share a commit, so they all wait for the bucket read that it carries. A bucket whose record is slow to read delays the uploads of others. That was not measured.

## Tests

`TestOneOfEqualCopiesStaysCurrentAndHasEveryObject` interrupts a PUT on each of two equal copies before each of its calls. The released gateway's tests of copies are back with their assertions: none waits or advances the generation by itself any more.

Two tests of crashes had become weaker with the three calls. `TestCrashAtEveryCallOfBucketDeletionLeaksNoPart` accepted a success after a crash at any call, and now does only at the two that remove the parts. `TestCrashedWriteIntoDeletedBucketLeaksNoBlob` had been deleted, although no other test covered a part.

An independent model-run test found one more case on real processes. A directory that was replaced by a current copy during an upload passed every check, and lacked that upload's blob. The released gateway had the same gap. A write now also finds its own blob after it has replaced the writer record.

ceph/s3-tests, run as [before](s3-versions-and-attachments.md#compatibility) with the region configured, passed 389 tests twice, failed 403 and skipped 94. It left no blob. The 328 failing tests without parameters fail with the gateway from before this change too. The other 75 were not repeated with it.
