# A listed part's upload failed

Found by an independent model-run test of the S3 gateway.

## How it showed

ListParts showed a part, the upload was aborted, and the part's UploadPart got `NoSuchUpload`. No order of the calls explains that.

## Cause

UploadPart checks the upload after it has written the part, and could not tell whether anybody had seen the part before the upload ended.

## Fix

Whoever reports on parts deletes their intents, and then checks that the upload still exists. An UploadPart whose upload has ended succeeds if its intent is gone.

Always succeeding would be wrong after a complete that used the part's earlier bytes.

## Smaller reports of the same test

- Concurrent deletions of a bucket failed each other's marks for seconds. A deletion now reuses an existing mark (`TestDeletionOfMarkedBucketKeepsTheMark`).
- A complete with `If-Match: *` did not get 501 on the released gateway in a repetition. It does only together with `If-None-Match`, a combination that versitygw refuses.
- The README offered `go install` of a version that is not published, and now says so.

## Cost

ListParts and complete list the intents, and read the upload once more.

## Tests

`TestUploadOfListedPartSucceeds`.
