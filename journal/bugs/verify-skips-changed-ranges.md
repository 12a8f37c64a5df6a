# `verify` skipped the keys of a range that split or merged meanwhile

## How it showed

An independent model-run test of the operator's tools left the lead from reading. On real processes, the last of 600 ranges split during the command, which then exited with 0 and had not compared the only key.

## Cause

The command listed the ranges once, and kept its verdicts by range ID. A split leaves the ID with fewer keys, and a merge gives more keys to an ID that already has a verdict.

## Fix

The leader returns the end key at which it computed the checksums. Keys that a verdict does not cover count as unverified, so the next round lists the ranges again and verifies them.

## Cost

In a cluster that keeps splitting, the command can use up its three rounds, and then fails.

## Test

`TestVerifyCoversTheKeysOfRangesThatChangeMeanwhile`.
