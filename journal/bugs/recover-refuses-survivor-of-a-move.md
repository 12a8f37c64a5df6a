# `recover` refused a survivor that had missed a move

## How it showed

An independent model-run test of the operator's tools paused one store of a range, and replaced a second meanwhile. The other two stores were then lost. `recover` said for good that the range still had a majority. If the controller had changed, `status` also counted no unavailable range.

## Cause

The survivor's descriptor still listed the replaced store, which was running. The survivor counted it as a voter, and so did a controller that had only that descriptor.

## Fix

A survivor's own view of the majority is ignored if the controller knows other voters. And `recover` does not count a voter whose store has a tombstone for its replica. `status` counts no voter without a replica while the range has no confirmed leader.

## Wrong guess

A missing replica alone is no proof. The voters of a range that has just been split off or recovered may still await their snapshots, and a recovery could then lose writes that the range acknowledges meanwhile.

## Cost

Planning takes one more call for each voter without a replica. A range in its first election can show as `unavailable` instead of `leaderless`.

## Tests

`TestRecoverAcceptsASurvivorThatHasMissedAMove` and `TestRecoverRefusesARangeWhoseVotersAwaitTheirSnapshots`.

## A missed split or merge

The same test met survivors that had missed a split. `recover` refuses those, because their keys may belong to a working range. If that range is lost too, the next controller knows only the survivor's descriptor, and accepts it. The error now says so, and both cases were repeated on real processes. If the other range works, the refusal stays, as the guarantees say: the command cannot recover a part of a replica.
