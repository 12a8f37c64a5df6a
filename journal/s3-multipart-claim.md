# S3 gateway: completing an upload without a transaction

*[Attachments](s3-versions-and-attachments.md) supersede this protocol.*

## Problem

`CompleteMultipartUpload` wrote the object and then deleted the upload's record, with no condition on that record. It and a concurrent `AbortMultipartUpload` both succeeded in 97 of 100 races. A completion changes two keys, and a gateway can crash between them.

## Options

The rejected options were not built.

| option | verdict |
| --- | --- |
| Delete the upload's record first, with `if_version` | A crash or a failed `If-None-Match` then loses the parts, and there is no object. |
| A lock with a lease | After a crash, the upload is blocked for the whole lease, and nobody knows whether the object was written. |
| A claim that others finish with `if_version` on the object | A missing key has no version. A slow helper would write the object again after an acknowledged delete, with a blob that is already removed. |
| A placeholder record for the missing key | Listings would show its common prefix. |
| A claim that holds the whole write, with its `request_id` | Chosen. Zephyr's deduplication makes the write happen once, and tells every helper its result. |

The claim is made after the bytes are copied, so it lasts for three metadata calls, and the sweep's rule for a blob's age still holds.

Claiming was not enough for `UploadPart`: a part that is replaced and acknowledged between the copy and the claim gives a history that no order explains. So each part upload advances the version of the upload's record. That is one more Get and Put per part.

The first version passed every interleaving of two calls, and failed a real race of three. One completion saw a new part and answered `InvalidPart`. Another, which had compared the parts earlier, then claimed the upload before `UploadPart` advanced the version. Now whoever reports on the parts advances the version first.

## Limits

An `UploadPart` that races with an abort can answer `NoSuchUpload` although a listing briefly showed its part.

Zephyr reports an expired `first_sent_at` with the same code as a timeout, so a helper cannot learn that a write is dead, and waits for 2 minutes of claim age instead. After that the object's record decides. One case stays ambiguous: the key was missing, the crashed gateway wrote the object, and a client deleted it before any call touched the upload. The upload is then open again. Its completion was never acknowledged.

Checksums are computed from the parts' bytes during the copy, rather than combined from stored values. So the records of parts did not change, and damage to a part's file is detected too.
