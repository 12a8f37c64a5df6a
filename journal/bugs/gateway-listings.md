# The gateway's listings skipped uploads and keys

Found by an independent model-run test of the S3 gateway.

## How it showed

ListMultipartUploads refused its own markers, or returned the first page again, and `max-uploads=0` returned everything. A key with ESC was listed with U+FFFD, and as a marker that skipped other keys.

## Cause

versitygw's paging expects input that is already filtered by the marker. Go's XML encoder replaces the characters that XML 1.0 lacks.

## Fix

The gateway pages by key and upload ID itself, so the marker's upload may be gone. New upload IDs are UUIDs of version 7, which keeps S3's order by time. A page with a name that XML would alter gets `InvalidArgument` unless the request has `encoding-type=url`. A character reference would be no better, because XML 1.0 forbids that too.

## Cost

A client that does not ask for URL encoding cannot list such a page. Uploads of one key from earlier releases are not listed by time.

## Tests

`TestUploadListingPaginates`, `TestListingNeedsURLEncodingForNamesThatXMLCannotCarry`.
