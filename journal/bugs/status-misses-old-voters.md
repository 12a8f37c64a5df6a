# `status` hid the lost majority of a range in the last step of a move

## How it showed

An independent model-run test of the operator's tools killed two old voters of a range during `drain --cell`. The range took no write, but was listed as `leaderless` with no node down, so the manual's procedure did not select it for `recover`.

## Cause

The range's health counted only its new voters. The old ones of a migration also report to another cell's controller.

## Fix

A range in a joint configuration is unavailable unless both halves have a working majority. While it has no confirmed leader, the controller pings its voters in the other cell once a second, and lists the silent ones as down.

## Cost

Those pings.

## Test

`TestRangeThatHasLostItsOldVotersInAMigrationIsUnavailable`.
