# AckGarbage shed itself, and hid partial effects

Found by independent model-run tests of the clients, the cache, the gateway and earlier leads.

## How it showed

With `--max-in-flight 1000`, every attempt to acknowledge a full page failed on an idle cluster. The Go client returned `invalid_argument` or `resource_exhausted` after it had removed 2,000 entries.

## Cause

The cache admitted each entry separately, so the first ones filled the limit. The client returned each batch's error as it was.

## Fix

The cache admits the request once, with the cost of all entries. The client validates all entries first, and reports `unavailable` if a later batch is shed.

## Cost

Without an `account`, the cache charges the request to the bucket of its first entry. Stores still charge each entry's bucket.

## Tests

`TestAcknowledgementLargerThanTheRequestLimitIsAdmittedWhole`, `TestPartialAcknowledgementNeverClaimsThatNothingChanged`.
