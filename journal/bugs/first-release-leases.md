# An upgrade out of order revoked witnesses within their leases

## How it showed

An independent model-run test of the operator's tools upgraded the stores of the first release while two witnesses and a cache kept running, against the changelog's order. That cache returned an overwritten object for 9 s.

## Cause

A witness is revoked once every registered cache has confirmed that. The first release registered none, so the empty list confirmed at once.

## Fix

A controller that loads such a membership records that it may have unregistered caches, and accepts no confirmation until the leases have run out.

## Cost

For 12 s after that upgrade, the loss of two witnesses blocks writes.

## Test

`TestUpgradeFromFormat1RevokesNoWitnessWithinItsLease`.
