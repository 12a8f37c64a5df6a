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

## A split after the merge

A model-run test of the fix let the lost stores also split the merged range, inside the former right range. Their new range overlaps no recovery, so the controller accepted it. `recover` then refused the survivor's frozen replica, which has some of its keys. No key was deleted. But the keys of both stayed unavailable, because the returned stores stayed fenced. An earlier version of this entry wrongly said that the new range served.

A recovery now ends where newer ranges begin, and the survivor deletes its later keys in the same batch. That requires a working majority for each of those ranges, because the survivor could otherwise have the last copy. Without one the command still refuses, and a new controller recovers the whole replica. On real processes all keys served a second after the command, including a write that only the new range had.

Giving up the new range was rejected, because it loses writes that running stores have. The cost is one field in the `Recover` message.

`TestRecoveryOfAFrozenRangeEndsAtANewerRange` and `TestRecoveryOfAFrozenRangeKeepsTheKeysOfALostNewerRange` show both outcomes.

The first version applied only to frozen ranges. An independent model-run test of the operator's tools then met a survivor that had missed a plain split, whose right half worked. `recover` refused it for good. The same rule now recovers the left half, as it did in three runs on real processes. `TestRecoveryFromBeforeASplitKeepsTheOtherHalf` replaces the test that required the refusal, and still requires the right half's later write.
