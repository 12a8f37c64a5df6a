# The gateway misread lists of ETags, and ignored a misspelled condition

Found by an independent model-run test of the S3 gateway.

## How it showed

A copy with `x-amz-copy-source-if-none-match: "other", "CURRENT"` replaced its target, and a GET with that list in `If-Match` got 412. DeleteObjects with `<Etag>` deleted its object unconditionally.

## Cause

versitygw compares a whole header with the ETag, reads only the first of repeated headers, and skips unknown XML elements.

## Fix

Each element of a list is compared, and a weak one counts for `If-None-Match`. A condition header with several lines that differ, and an unknown or repeated element in an `<Object>`, get `NotImplemented`.

## Wrong guesses

versitygw removes the outer quotes of a header, after which the single ETag `"a,b"` and the list `a,b` look the same. Two versions of the fix parsed that trimmed value. The second split it only at a comma after a quote, and another independent test found that `a, CURRENT` and `, "CURRENT"` then never matched, while `"a", ",CURRENT"` did. A header with a comma is now read again from the request.

## Cost

The body of DeleteObjects is parsed twice.

## Tests

`TestConditionsMatchEachETagOfAList`, `TestETagListsAreSplitAtCommasOutsideQuotes`, `TestDeleteObjectsRefusesUnknownAndRepeatedConditions`.
