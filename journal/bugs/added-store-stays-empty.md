# A store that was added to a full cell stayed empty

## How it showed

An independent model-run test of the operator's tools filled three disks of 400 MiB with one range, and added a fourth store as the manual advises. In 180 s the cell accepted about 1% more puts, and refused the rest.

## Cause

The range fitted on no other store. The planner splits a range if the move of an eighth of it would help, but required space for the whole range when it judged that move.

## Fix

It requires space for the part that it judges. The same run ends with 9 ranges and four full disks, after 32% more puts.

## Cost

None.

## Test

`TestRangeThatFitsNoOtherStoreIsSplitToRelieveFullStores`.
