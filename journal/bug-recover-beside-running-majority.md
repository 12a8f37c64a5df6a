# `recover` ran beside a majority that no fence could reach

## How it showed

The developer of [the fence](bug-recover-is-not-fenced.md) left a test for it. Two stores, a cache and the range's witnesses ran behind one partition. After `recover`, both sides acknowledged writes.

## Cause

The command took silence as proof that the stores had stopped.

## Fix

It refuses while two dead stores of the cell may be running. A store does not count if its address refuses connections or has another node, if it sends heartbeats and so learns of the fence, or if an operator has removed it. A refused connection counts only while no cache is missing: a model-run test of the first version put two stores and a cache behind a firewall that rejects connections, and both sides acknowledged writes. It also counts only in a cluster with one cell, because the controller does not know every cache of another cell that can reach its stores. The error names the stores and the command.

## What no design can do

A range serves without its controller, so a majority and a cache that hear nothing keep serving. The controller receives the same messages from them as from machines that are off, so only an operator can tell the two apart. A lease from the controller for every range would, and would stop a cell whenever its controller is down.

So the lost stores must stay down, as the manual has always required. The fence limits the harm if they do not: after a false `zephyr remove`, after a restart, or if a rejecting firewall cuts off a cache only during the recovery. It takes effect once they reach a witness or the controller.

This bug is open. In the simulation, one lost store kept running behind a partition with a cache and the witnesses. The other was killed, removed, and started again after the recovery. The cache then returned an old value, and its writes were acknowledged. When both stores restarted, after a kill or a clean stop, the old range did not serve; nothing proves that it never does. A store that waits for the controller after each boot would close the case, and break the promise that a range with a majority serves without its controller.

Requiring `zephyr remove` even for a refused connection was considered. It would exclude the firewall, but not the restart, and break every existing use of the procedure.

## Cost

For machines that are off, behind a TCP proxy, after the loss of a cache, or in a cluster with several cells, the procedure has one more step. Planning takes up to a second longer.

## Tests

`TestRecoverRefusesWhileACutOffMajorityMayBeRunning`, `TestRefusedConnectionsProveNothingWhileACacheIsMissing` and `TestRefusedConnectionsProveNothingInAClusterWithSeveralCells`. `TestKnownBugRemovedStoreThatRestartsBehindAPartitionServesTheOldRange` shows what is open. The earlier tests of `recover` now remove their silent stores first, and those of the fence thus show a false removal.
