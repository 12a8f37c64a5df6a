# `drain` ended too early or too late

| Found by | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| [A review](../destructive-actions-in-controllers.md) | A drained store restarted, and accepted a replica before its first heartbeat was answered. | It kept the order only in memory. | It saves the order in its identity before it confirms. | `TestDrainedStoreRefusesALateMoveAfterItsRestart` |
| An independent model-run test of the core | Three witnesses were drained and stopped. The loss of one store then stopped the controller. | The system ranges kept draining witnesses. | They take those last, and the drain waits for them. | `TestSystemRangesLeaveDrainedWitnesses` |
| An independent model-run test of restarts, without a cause | After many drains and cancellations, one stayed at "4 ranges remain". In the simulation, 2 of 8 seeds stalled for 20 s. | The store refused the learner of an earlier move, whose leader retried until the timeout. That is 34 minutes for a full range. | The refusal ends the move. The longest of those drains takes 1.5 s. | `TestDrainDoesNotWaitForTheTimeoutOfAMoveToItsStore` |
| An independent model-run test of the operator's tools | A cell was down while the root's cell was replaced, and never found the root again. | Cells only polled the root. | The root sends its addresses to each silent cell. | `TestCellThatKnowsOnlyRemovedCellsFindsTheRoot` |
| The same test | `drain` of a witness that was down ended with `not_found`. | Its ID was revoked, and only members were found. | The order is recorded for the departed witness. | `TestRevokedWitnessIsDrainedAndStaysSoWhenItReturns` |

## Wrong guess

The review also listed that a drain does not wait for a voter that is down with the old configuration. A wait for it was built and removed. A drained store has no replica, so it cannot vote for that voter anyway: with the third replica lost too, the range behaved the same whether or not the drained store ran. And without a spare store the drain never ended. `TestVoterThatHasMissedADrainDoesNotNeedTheDrainedStore` keeps the case.

## Cost

A draining store writes its identity at each change of the membership.
