# A repair waited out its timeout for a dead target

## How it showed

An independent model-run test of the stores' recovery and one of the operator's procedures killed the target of a repair. A range of 730 MiB stayed on two disks for two minutes.

## Cause

Only the deadline ended a move, and the next plan could pick the same store.

## Fix

The leader abandons a move once the store of a learner has been down as long as it takes to record an absence. The planner then prefers the stores to which no move of that range has failed.

## Cost

None.

## Tests

`TestRepairMovesOnFromATargetThatTheLeaderCannotReach`.
