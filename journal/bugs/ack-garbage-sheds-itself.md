# AckGarbage shed itself, and hid partial effects

Found by independent model-run tests of the clients, the cache, the gateway and earlier leads.

## How it showed

With `--max-in-flight 1000`, every attempt to acknowledge a full page failed on an idle cluster. The Go client returned `invalid_argument` or `resource_exhausted` after it had removed 2,000 entries.

## Cause

The cache admitted each entry separately, so the first ones filled the limit. The client returned each batch's error as it was.

## Fix

The cache admits the request once, with the cost of all entries. The client validates all entries first, and reports `unavailable` if a later batch is shed.

An independent model-run test of that fix found the opposite fault at `--max-in-flight 256`. A full page was shed 45 of 60 times beside 8 writers of its account, and while it ran, 26% of another account's puts were. Its cost exceeded the whole limit. It now counts for at most a quarter of the limit, which changes nothing at the default. Its memory is still reserved in full, and each store's limit still counts every entry.

## Cost

Without an `account`, the cache charges the request to the bucket of its first entry. Stores still charge each entry's bucket.

## Tests

`TestAcknowledgementLargerThanTheRequestLimitIsAdmittedWhole`, `TestFullAcknowledgementSharesALowRequestLimit`, `TestPartialAcknowledgementNeverClaimsThatNothingChanged`.
