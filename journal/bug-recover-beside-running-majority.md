# `recover` ran beside a majority that no fence could reach

## How it showed

The developer of [the fence](bug-recover-is-not-fenced.md) left a test for it. Two stores, a cache and the range's witnesses ran behind one partition. After `recover`, both sides acknowledged writes.

## Cause

The command took silence as proof that the stores had stopped.

## Fix

It refuses while two dead stores of the cell may be running. A store does not count if its address refuses connections or has another node, if it sends heartbeats and so learns of the fence, or if an operator has removed it. A refused connection counts only while no cache is missing: a model-run test of the first version put two stores and a cache behind a firewall that rejects connections, and both sides acknowledged writes. The error names the stores and the command.

## What no design can do

A range serves without its controller, so a majority and a cache that hear nothing keep serving. The controller receives the same messages from them as from machines that are off, so only an operator can tell the two apart. A lease from the controller for every range would, and would stop a cell whenever its controller is down.

So the lost stores must stay down, as the manual has always required. The fence limits the harm if they do not: after a false `zephyr remove`, after a restart, or behind a rejecting firewall together with a cache of another cell that has not registered with this one. It takes effect once they reach a witness or the controller.

Requiring `zephyr remove` even for a refused connection was considered. It would exclude that last case, and break every existing use of the procedure.

## Cost

For machines that are off, behind a TCP proxy, or after the loss of a cache, the procedure has one more step. Planning takes up to a second longer.

## Tests

`TestRecoverRefusesWhileACutOffMajorityMayBeRunning` and `TestRefusedConnectionsProveNothingWhileACacheIsMissing`. The earlier tests of `recover` now remove their silent stores first, and those of the fence thus show a false removal.
