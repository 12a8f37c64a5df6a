# S3 gateway: versions, locks and uploads under one key

## Problem

The gateway had no versioning, tags, object lock, lifecycle or stored checksums. A safe PUT took 8 calls, one of them a write to a single key of the whole cluster, and a completion took 22. Its safety rested on time limits, and on [a claim](s3-multipart-claim.md) that other requests had to cancel. The goal was three calls per PUT, with no cluster-wide key. [The gateway's design page](../examples/s3gateway/DESIGN.md) describes the result. Options marked *on paper* were not built.

## Three calls for a PUT

An intent before the blob and the `Put` after it leave one call for the bucket. That read must show the settings, and must also exclude a concurrent DeleteBucket, which had cost a second read after the write.

| Option | Verdict |
| --- | --- |
| Read the bucket, store the intent, put (on paper) | A deletion between the first two calls loses an acknowledged object. |
| Cache the bucket under a lease (on paper) | Each change of a bucket waits out the lease, and safety depends on clocks again. |
| Store the intent in the last known namespace, read the bucket, put with the intent's revision | Chosen. Whoever changes the bucket rewrites its intents afterwards, so a write either has seen the change or must read again. The first PUT of a process to a bucket that it has never read takes four calls. |

A fence that deleted the intents would fail uploads of hours because someone set a tag on the bucket. The first version rewrote every intent at every change, which also renewed those of crashed requests, so a bucket that was configured twice a day would have kept their blobs for good. A fenced intent is now marked and skipped.

## Object lock

versitygw checks a lock with reads before the write, two per key and one key after another, and another gateway can set a lock in between. Its checks are therefore disabled, and each removal requires the revision whose lock it has read.

The hard case is the null version. A PUT or DELETE that began before versioning was enabled removes it by design, and by then it can have a lock. Conditions apply only to the current object, which the null version need not be. Three things close that:

- A PUT, and a DELETE in a suspended bucket, have an intent. Enabling object lock fences the intents before it stores the setting, because the call that enabled versioning may have crashed before its own fence.
- A DELETE in a bucket without versioning reads the object first. If that is versioned or has a lock, it adds a marker instead.
- A bucket without versioning gets `VERSIONING_SUSPENDED`, so a late write keeps the versions above the null one.

A guard attachment beside each locked null version would need no fence, but `DeleteVersion` takes no attachments, and nothing could safely remove the guard (on paper).

## The generation

[Writer records](s3-writer-records.md) have since replaced the timer of this section, and restored the guarantee.

[The generation](bugs/gateway-stale-copy.md) was the cluster-wide key. That entry rejected a timer, because a copy from after the last advance passes for current. Without a call per PUT nothing better exists, so a gateway now advances it within a second of storing a blob, and when it stops. **This weakens a guarantee:** gateways on two equal copies can both acknowledge writes for about two seconds, and a snapshot from the last second before a crash passes. No bytes are freed wrongly in either case, and merging the two directories repairs the first. A generation in each bucket's record would keep the guarantee, and make that record a hot key (on paper).

An independent model-run review reproduced the first case on real processes, and closed it at the start of a gateway, which costs a PUT nothing. Gateways on two copies are a danger only if both run, so a new one sets a flag in the generation's record, and a running one answers with an advance. The new marker is then in the new gateway's directory, or that is a copy. Without an answer in 2 s, the new gateway advances by itself. The interval fell from 1 s to 0.25 s to keep that wait short.

| Option | Verdict |
| --- | --- |
| Advance at the start, without asking (on paper) | A copy of a running gateway's directory wins, and that gateway acknowledges writes until its next check. |
| Running gateways advance all the time (on paper) | At a store's disk reserve, each refused advance leaves a marker. |
| Ask, and wait at each start without a running gateway | The test that kills 20 gateways took 47 s. |
| The same, but skip the wait if the record has the directory's boot ID, device and inode | Chosen. That identity cannot refuse a directory, because it changes with a mount, but it can accept one. |

The second case remains, for 0.25 s. Closing it takes a trace of each PUT that a starting gateway can find. The `Put` could leave an attachment that the gateway deletes after its next advance, which is a third write per PUT (on paper).

## Where the parts of an object are described

GetObjectAttributes and GET by `partNumber` need the size and checksum of up to 10,000 parts, which do not fit in a record. Attachments would outlive a version that a `DeleteVersion` removes. So the list is in the blob, and has its lifetime.

[The first design](s3-gateway.md) rejected shared blobs, because they need reference counts. Hard links are such counts, kept by the file system. A completion links its parts into a directory and combines their checksums, and a copy links its source. At first a completion therefore noticed no damage that keeps a part's size. The earlier gateway had refused such a part if the request had checksums, while the client could still upload it again. So a completion with a checksum reads the parts again, in parallel. For 1,000 MiB in the page cache, with CRC32 and two CPUs of a busy host for everything, three alternating runs took 228, 165 and 171 ms, against 197, 71 and 54 ms without the reading. A completion without a checksum never had that check, and reads nothing.

The upload's attachment is rewritten by each part, instead of a separate stamp. That saves a record and a read.

## A delete on a hot key

The read before a delete made an unconditional delete a compare-and-swap, which frequent overwrites could fail until its timeout. An intent for every delete would double the writes, and a store at its disk reserve would refuse it. So only the retry has an intent, and then sends a plain `Delete`. Zephyr refuses that with `has_versions` if versioning has been enabled meanwhile.

## Lifecycle

The rules are in the bucket's record, compressed, so that `x-amz-expiration` costs no call. That limits them to about 250 instead of 1,000. `Scan` selects by age, size and tags on the stores. It cannot count a key's versions, so `NewerNoncurrentVersions` and lone delete markers take one `ListVersions` per candidate key.

## The upgrade

Serving both formats would have kept the claim and its recovery. Instead the first new gateway converts the uploads, and resolves claims and intents once. It first replaces the location of the `owner` record with a sentence, which earlier gateways take for a wrong owner and print. An earlier gateway would otherwise overwrite versions, and after an adoption free the bytes of all noncurrent ones.

On real processes, the gateways of `07d79ff` and `4aa021f` served through the upgrade of their cluster, and were then killed under multipart load. After the conversion, all 10 and 14 open uploads were listed, those with parts could be completed, and the directory had exactly one blob per object.

## Speed

[The performance page](../docs/performance.md#the-s3-gateway) has both gateways side by side. The worst gap was the completion, which took 3.2 s for 1,000 MiB, because it rewrote the bytes and computed an MD5 that nobody used. With links it takes 22 ms. Each of the following rows depends mainly on one change, and only the last two were measured by themselves.

| Change | Request | Before | After |
| --- | --- | --- | --- |
| Links | Copy of 64 MiB | 178 ms | 8-11 ms |
| 3 calls instead of 8, and no fsync of a generation marker | PUT of 1 KiB, 32 clients | 930/s | 1,880/s |
| Writes of 128 KiB to the socket, instead of fasthttp's small buffer | GET of 64 MiB | 12.6/s | 26.4/s |
| One `Batch` instead of 64 workers | DeleteObjects of 1,000 keys | 9/s | 30/s |
| The write of each chunk in a new goroutine, beside its MD5 (dropped) | PUT of 64 MiB | 5.4, 5.3, 4.9/s | 5.8, 4.8, 5.1/s |
| MD5 in one goroutine behind a queue | PUT of 64 MiB | 5.1, 5.2, 3.7/s | 7.3, 7.3, 7.1/s |

The first attempt at overlapping MD5 gained nothing. A likely cause is that a chunk's 200 µs are too short to wake another core for. DeleteObjects of 10 keys is about a tenth slower than before, because of its read.

## Compatibility

ceph/s3-tests at `5b39871`, `test_s3.py` and `test_headers.py`, with its own cleanup, boto3 1.43 and `--lifecycle-day 10s`. All its users had the gateway's one account. **390 tests pass, 401 fail and 95 are skipped,** against 228 passes before. After the run, the directory had no blob left. The groups go by the tests' names.

| Group | Pass | Fail | Why they fail |
| --- | --- | --- | --- |
| Versioning | 45 | 5 | Two set a public ACL. Two expect `x-amz-delete-marker: false`, which S3 does not send. One expects `If-Match: *` to hold on a delete marker. |
| Object lock | 37 | 2 | They expect the code `InvalidRetentionPeriod`, which is not in S3's list. |
| Lifecycle | 35 | 0 | |
| Tags | 12 | 5 | Three need a bucket policy, and two a form upload. |
| Checksums and attributes | 16 | 2 | One needs a form upload, and one encryption. |
| All others | 245 | 387 | See below. |

So 145 of the 159 tests of these features pass, or 91%.

| Other failures | Count | Reason |
| --- | --- | --- |
| Encryption | 134 | Not implemented. |
| ACLs, anonymous access and ownership | 82 | One account, and everything is private. |
| Policies and public access blocks | 44 | The same. |
| Bucket logging | 39 | Not implemented. |
| Form uploads | 33 | Not implemented. The tests sign them with version 2. |
| Signature version 2 | 17 | versitygw verifies only version 4. |
| CORS | 10 | Not implemented. |
| Single tests | 28 | Ceph's extensions and error codes, such as 400 instead of 416 for a missing part, headers that boto3 restores when it signs, `+` for a space in a listing, and tests that need a second account or the only buckets of the account. |

The first run passed 353, before `Scan` was connected. It also showed where versitygw differs from the documentation in the AWS SDK: `InvalidTag` for too many tags, `BadDigest` for a checksum that does not fit its algorithm, and 200 for a repeated CreateBucket in `us-east-1`. The gateway accepts two things that S3 refuses: ETags in `If-None-Match` of a write, and several conditions directly in a lifecycle filter, all of which must then hold.

## What stands in the way

- A large PUT runs at 510 MB/s, and MD5 alone at about 650 MB/s. S3's ETag requires it, so only parts in parallel go faster.
- A small PUT waits for two commits and two fsyncs in a row. The intent could overlap the transfer of the body, if that went to a file without a name first.
- A small GET has no hot spot: system calls take 26% of the gateway's CPU, the signature 13% and allocation 13%. In a page of 1,000 versions, `encoding/xml` takes 47%, and the gateway's own code with its call 6%.
- One gateway scans each rule's prefix every hour, although ages change only at midnight. A bucket of billions of objects needs a pass per day, divided among the gateways with `ListSpans`.
- The 8 KiB of `user_metadata` hold neither S3's 1,000 rules nor ten tags of the greatest length in characters of three bytes.
