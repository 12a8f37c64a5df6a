# A copy onto itself undid a later write

Found by an independent model-run test of the S3 gateway.

## How it showed

`rclone touch` overlapped a PUT or DELETE of the same key. Both succeeded, and the old bytes were back.

## Cause

The copy opened the source, rewrote its bytes and stored the record without a condition.

## Fix

Such a copy now changes only the record, with `if_version`, and starts again after a conflict. It keeps the blob, so a large object under frequent writes cannot starve.

## Cost

The ETag of a multipart object now stays as it was, instead of becoming the MD5 of its bytes.

## Tests

`TestCopyOntoItselfKeepsConcurrentWrite`.
