# A restarted cell waited for its drained witnesses

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** Three witnesses were added, and the three old ones were drained and stopped. All other nodes restarted 5 s later. The cell
served nothing until `zephyr remove`.

**Cause.** After a restart of all stores, a cell [waits for a majority of its witnesses](bug-outdated-witness.md). The stores' list had every
witness with an ID, and a drained one keeps its ID until it has been silent for 15 s.

**Fix.** The list omits a witness from its drain order on. A drain needs three other witnesses, so the list stays complete.

**Limit.** A store gets the new list with its next heartbeat, and `drain` does not wait for that. A cell that loses power and half of
its witnesses before that heartbeat still waits.

**Cost.** A draining witness learns no further durable positions, so it no longer helps to reveal a rollback.

**Test.** `TestRestartedCellNeedsNoDrainedWitness`.
