# `recover` refused an intact survivor that had missed an import

## How it showed

An independent model-run test of imports lost two voters while the third, which had been down during an import, awaited its snapshot. `recover` found no replica, so the range stayed down.

## Cause

[The fix of `status`](status-calls-dead-range-healthy.md) reports such a replica as stopped, because it cannot serve. `recover` left out all stopped replicas.

## Fix

It asks them too, and passes over those that refuse. A replica without the files answers with its applied position and descriptor, because it cannot apply the rest of its log. So the ranking, the check of the bounds and the printed plan refer to what the recovery really keeps.

## Cost

The import and the writes after it are lost, even if they are in the survivor's log. The plan names that position.

## Test

`TestRecoverPlansWithTheAppliedStateOfASurvivorThatLacksImportedFiles`.
