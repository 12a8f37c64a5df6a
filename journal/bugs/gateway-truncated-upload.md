# An interrupted S3 upload replaced the object

Found by an independent model-run test of the S3 gateway.

## How it showed

Ctrl-C during `aws s3 cp` through a TLS proxy left the first part of the file as the object, with a matching ETag. A second test found that a copy of a blob that was truncated on disk succeeded.

## Cause

fasthttp reports a cut chunked body as `io.ErrUnexpectedEOF`, and versitygw's hash reader turns that into `io.EOF`. Nothing compared the bytes read with the declared length, or a blob's size with its record.

## Fix

The gateway wraps the raw body below all of versitygw's readers, and turns any irregular end into `IncompleteBody`. It also requires the declared length after decoding. Opening a blob checks its size, which covers GET, both copies and complete.

The length check alone is not enough: a body that is cut after its last data byte has the right length and an unverified checksum.

## Cost

One `fstat` per opened blob. Damage that keeps a blob's size is still not detected.

## Tests

`TestInterruptedChunkedUploadChangesNothing` cuts a PUT and a part at every byte. `TestTruncatedBlobIsNeitherServedNorCopied`.
