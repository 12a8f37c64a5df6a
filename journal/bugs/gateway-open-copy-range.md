# A part copy with an open range panicked and leaked memory

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** UploadPartCopy with `bytes=10-` answered 500 after a panic, and each request leaked half a MiB.

**Cause.** versitygw returns one byte too many for an open range. The reader of a blob did not check its bounds, and the panic skipped the end of
the digest's goroutine.

**Fix.** An open range gets `InvalidArgument`. `NewReader` checks its bounds, and the digest ends in a deferred call.

**Tests.** `TestPartCopyRefusesAnOpenRange` and `TestRangeBeyondTheBlobIsRefused`.
