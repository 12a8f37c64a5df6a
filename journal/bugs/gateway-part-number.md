# A part number above 32 bits replaced another part

Found by an independent model-run test of the connectors.

## How it showed

An UploadPart with `partNumber=4294967297` replaced the acknowledged part 1. CreateMultipartUpload accepted a key of over 1,024 bytes, which no object can have.

## Cause

versitygw truncates the number before it checks the range. An upload's record holds the key as metadata, so Zephyr did not check it as a key.

## Fix

The gateway checks both before it routes a request.

## Cost

Every request with such a key now gets `KeyTooLongError`, as in S3, instead of `InvalidArgument`.

## Tests

`TestOverflowingPartNumberAndOversizedKeyAreRefused`.
