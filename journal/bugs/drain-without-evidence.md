# `drain` reported stores as drained that were still needed

## How it showed

An independent model-run test of the operator's procedures and one of restarts found three ways. A migration that had been granted earlier landed on three drained stores. After a power loss, three unreachable stores with the only copies were drained within 4 s. And a store was drained while it was an outgoing voter of a joint configuration. The manual's next step deletes the data.

## Cause

The drain ended when the controller counted no range on the store. That count omits unreported ranges, learners, outgoing voters and the grants of earlier controllers.

## Fix

A draining store refuses the snapshots of learners. Its drain ends once it has itself reported that it refuses them, receives none and has no replica, and once no descriptor or running replica names it. A store that is down counts as drained only if it is dead and every range is confirmed without it. `status` uses the same rule, and without a controller calls no store drained. A store ignores a deposed controller's older view of its drain.

A cell also reports its removal to the root only after the commit, because the root never takes a removal back.

## Wrong guesses

The first fix trusted a running store's own report. A model-run test of that fix booted three stores on unmounted directories, and drained their new, empty IDs while the disks had the only copies. So every drain of a store now also requires that all ranges are confirmed, and that none names its address. That test also got `not_found` for a draining store that had been retired, which now counts as drained on the same evidence.

## Cost

A drain takes about two heartbeats longer, and that of a store which is down waits for the dead timeout. No store is drained while a range of its cell lacks a majority or the root controller is unreachable. The command names what it waits for.

## Tests

`TestDrainedStoresRefuseAMoveThatWasPlannedEarlier`, `TestUnreachableStoresWithTheOnlyCopiesAreNotDrained`, `TestOutgoingVoterIsNotDrained`, `TestStoreOnAnEmptyDirectoryIsNotDrainedWhileARangeNeedsItsDisk`, `TestDrainOfANodeThatHasBeenRetiredIsFinished`, and the mutants `drain-ends-at-a-count-of-zero` and `drained-store-accepts-learners`. The order of a cell's commit and report has no test, and no run has shown it to fail.
