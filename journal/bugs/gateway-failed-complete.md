# The recovery of a failed complete undid a later write

Found by an independent model-run test of the S3 gateway.

## How it showed

A complete got 503, the client stored the key anew, and its abort of the upload replaced that object. A listing of uploads did the same. If a gateway died after the object's write and a client deleted the object, the upload got 503 for two minutes and then opened again.

## Cause

Any call that met a claim sent the claim's unconditional write. Once Zephyr had forgotten that write's result, only the key's current record decided whether it had been applied.

## Fix

A call that meets a claim cancels it. It sends a write with the claim's request ID and a condition that never holds. Zephyr records one write per ID, so either the claim's write can never apply, or the cancellation is invalid and a repetition returns the write's result.

After the retry window, the call looks for the claim's blob in the key, in the garbage queue and in the directory, in the order in which a blob passes them.

Making the claim's write conditional was considered first. It would still bring an object back after a PUT and a DELETE, because a missing key has no version, and an unconditional complete of a busy key could starve.

## Cost

A call that races with a live complete can make it claim again. Recovery after 30 s reads the bucket's garbage up to the key. If the write was never applied and the first call comes after 30 s, the upload still gets 503 until the claim is two minutes old: a store with a slow clock could accept the write.

## Tests

`TestOtherCallsNeverApplyFailedCompletion`, `TestUnacknowledgedCompletionEndsUploadAfterDeletionOfObject`.
