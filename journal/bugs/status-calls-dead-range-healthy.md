# `status`, `verify` and the alerts called a dead range healthy

## How it showed

Independent model-run tests of liveness, restarts and the operator's procedures found a range whose stores could not reach each other, one with a stopped replica, and one that no store reported. Puts failed, the alert's gauges were 0, and in the last case `verify` passed.

## Cause

A leader hint was never withdrawn, a stopped replica was reported like any other, and `verify` and the gauges looked only at the ranges that were listed.

## Fix

A range has a leader only while that store's own report says so. Stores mark the replicas that are stopped or need a snapshot, which then do not count as working. Unreported keys count as one unavailable range in the gauge, and make `verify` fail, as does an unreported root range.

## Cost

None.

## Tests

`TestRangeWhoseStoresCannotReachEachOtherIsLeaderless`, `TestStoppedReplicasAreNoMajority` and `TestVerifyFailsForKeysThatNoStoreReports`.
