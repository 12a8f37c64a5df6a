# A merge, split or migration cleared the alarm for inconsistent replicas

## How it showed

An independent model-run test of the operator's tools left it as a lead. In the simulation, a range with different checksums merged, and `status` was healthy again.

## Cause

The alarm was kept by range ID. A migration also replaced all replicas by copies of the leader's, which may be the wrong one.

## Fix

The alarm is kept by keys, and only a verification of those keys clears it. Until then the range moves only for a repair or for the drain of a store. A controller converts the earlier records.

## Cost

`drain --cell` waits for such a range. The system range has a new kind of record.

## Tests

`TestRangeWithDifferentReplicasNeitherMergesNorMigrates` and `TestAlarmCoversEveryPartOfASplitRange`.
