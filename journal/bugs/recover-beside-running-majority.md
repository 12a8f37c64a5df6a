# `recover` ran beside a majority that no fence could reach

## How it showed

The developer of [the fence](recover-is-not-fenced.md) left a test for it. Two stores, a cache and the range's witnesses ran behind one partition. After `recover`, both sides acknowledged writes.

After the first fix, the same happened if the lost stores were stopped for the recovery and then started behind the partition. On real processes, with two stores and three witnesses killed, removed and started again, a cache that had missed the recovery returned an old value and acknowledged a put.

## Cause

The command took silence as proof that the stores had stopped. And a store that booted needed evidence only from its ranges' voters and witnesses, which can all have missed the recovery.

## Fix

**The lost stores are stopped during the command.** It refuses while any dead store of the cell may be running, or one returns during the planning. A store does not count if its address refuses connections or has another node, or if an operator has removed it. A refused connection counts only while no cache is missing: a model-run test of the first version put two stores and a cache behind a firewall that rejects connections, and both sides acknowledged writes. It also counts only in a cluster with one cell, because the controller does not know every cache of another cell that can reach its stores.

**They cannot start the old range again.** After a boot, a replica of a user range is admitted in one of two ways:

- The store has the cell's list of recoveries, and none supersedes the replica. The controller sends it after a ReadIndex round, and only to a member.
- A quorum of the other voters is admitted already.

During the command only the survivors run, which are no quorum. So the second way is closed from then on, and the first tells of the recovery. System ranges are never recovered, and need neither.

The later admission exposed a delay. A recovering replica dropped pre-votes, so the only voter with a complete log could be 4 s into its backoff at the admission. The replica now answers the last pre-vote then. `TestAbsentVoterCountsOnceAnotherIsLost` fails without that.

## What no design can do

One case remains, as an assumption: the stores run throughout the recovery, behind a partition with a cache, and the operator removes them or a firewall imitates their end.

Take two runs. In the first, a partition separates a range's majority, its witnesses and a cache from all other nodes, and those lose power. The range must carry on, because it has a majority. In the second, the others keep running, and the operator recovers the range. The cut-off side receives the same messages in both runs, so it serves in the second too. Now take a third run, in which that side has lost power for good. `recover` must succeed there, and the controller's side cannot tell it from the second. So a design has to give up one of the three: ranges that outlast their controller, `recover`, or safety against a false removal. A lease from the controller for every range would give up the first, and would still fail if the machines are suspended.

The same argument with a restart in the first two runs shows that the wait after a boot is needed. The fence limits the harm of a false removal: it takes effect once the stores reach a witness or the controller.

## Wrong guesses

The first version let one dead store run, as it is no majority. But with the survivor it can vouch for a store that restarts.

Waiting for the controller only if a voter is silent would keep more availability. But the survivor may have missed a move, and then all voters are among the lost stores.

The list first came with the heartbeat. The search for the controller tries one store at a time, so each silent one added 1.5 s. The store now asks all stores of the system range at once.

## Cost

While a cell has no controller, a range that restarts have left without a running majority waits for the controller. Restarts of one store at a time stop nothing. After a restart of the whole cell, user ranges are admitted after the system range's election, not during it.

For machines that are off, behind a TCP proxy, after the loss of a cache, or in a cluster with several cells, the procedure has one more step. Planning takes up to a second longer.

## Tests

For the command: `TestRecoverRefusesWhileACutOffMajorityMayBeRunning`, `TestRecoverRefusesWhileOneLostStoreMayBeRunning`, `TestRefusedConnectionsProveNothingWhileACacheIsMissing` and `TestRefusedConnectionsProveNothingInAClusterWithSeveralCells`.

For the boot: `TestLostStoreThatRestartsBehindAPartitionServesNothing`, `TestLostRangeThatRestartsWithAllItsVotersServesNothing`, `TestSupersededReplicasThatReachTheControllerElectNoLeader`, `TestOnlyACurrentControllerListsTheRecoveriesToAMember`, and the mutants `booted-store-needs-no-controller` and `superseded-replica-is-admitted`. `TestWithoutAControllerARestartedStoreJoinsAQuorumButCompletesNone` shows the wait and its end.

The earlier tests of `recover` now remove their silent stores first, and those of the fence thus show a false removal. Four tests restarted a majority without a controller. In `TestRestartedWitnessGetsItsBaselineAtOnce` the failing store now also leads the system range. `TestScriptReplicaWithOutdatedDescriptorVotes` now keeps the system range on other stores. In `TestFrozenRangeMergesWithoutController` and `TestFrozenRangeUnfreezesWithoutController`, the controller receives the requests for its list and nothing else.
