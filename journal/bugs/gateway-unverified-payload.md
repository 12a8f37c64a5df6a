# The gateway stored bytes that it had not verified

Found by an independent model-run test of the S3 gateway.

## How it showed

A signed streaming PUT without its final chunk got 200 with a chunk signature of zeros. A presigned PUT ignored its signed hash, and stored `aws-chunked` framing as data.

## Cause

versitygw checks a chunk only when it parses the next header, and accepts the end of the stream in place of the final chunk. For a presigned request it installs no reader at all.

## Fix

The decoder stops reading by itself once it has verified the final chunk. So for an `aws-chunked` body, the reader below it reports the end of the stream as an error. A presigned hash is verified. A presigned `aws-chunked` body, and an `x-amz-trailer` that no decoder would read, get `NotImplemented`.

The first guess was that this needs a fork of versitygw, or refusing signed chunks. It needs neither.

## Cost

None.

## Tests

`TestSignedChunksNeedTheFinalChunkAndTheDeclaredLength`, `TestPresignedPayloadIsVerifiedOrRefused`.
