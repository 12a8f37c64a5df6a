# Lost stores that returned between two recoveries destroyed the second range

## How it showed

An independent model-run test of restarts left the lead. The simulation then cut the survivor off at each step of a merge, recovered one or both ranges, and started the lost stores again. Three of 132 runs lost all keys of the right range, and so did real processes. `status` reported no missing range.

The lost stores had committed the merge, and the survivor had only frozen the right range. The operator recovered the left range, and the lost stores started before the right one was recovered.

## Cause

They reported the merged range. For the left keys the recovered range outranked it, so the controller removed their replicas. For the right keys it was the newest descriptor, so the controller also removed the survivor's frozen replica. Each removal was judged by the replica's first key alone.

## Fix

The controller takes no route from a superseded descriptor that reaches beyond the recovered keys. It also keeps such a replica until newer ranges cover all its keys, and its store refuses a snapshot of the recovered range meanwhile. The right range then stays `unavailable`, and can be recovered.

## Cost

The returned stores stay fenced, and so lead no range, until the right range has been recovered.

## Test

`TestLostStoresThatReturnBetweenTheRecoveriesOfAMergeDeleteNoKey`.

## What is open

A model-run test of the fix let the lost stores also split the merged range, inside the former right range. Their new range overlaps no recovery, so it serves when they return. The keys between the two boundaries then stay unavailable, because `recover` cannot rebuild a part of the survivor's frozen replica. No key is deleted. A fix needs that, and was not tried.

Keeping the lost stores down until all ranges are recovered avoids it. Afterwards, the keys served again once both stores were stopped, the controller was restarted and the right range was recovered. That gives up the new range's writes. `TestKnownBugLostStoresThatHaveMergedAndSplitBlockTheSecondRecovery` shows the bug.
