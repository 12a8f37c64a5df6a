# A restarted cell waited for its drained witnesses

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** Three witnesses were added, and the three old ones were drained and stopped. All other nodes restarted 5 s later. The cell
served nothing until `zephyr remove`.

**Cause.** After a restart of all stores, a cell [waits for a majority of its witnesses](bug-outdated-witness.md). The stores' list had every
witness with an ID, and a drained one keeps its ID until it has been silent for 15 s.

**Fix.** A store also saves which witnesses are draining, provided that three others remain. It still sends them its durable positions, and asks them
at boot. If they fail to answer, an answer from every other witness is enough.

**A wrong guess that lost writes.** The first fix omitted draining witnesses from the list. They then got no further positions, but still answered a store
whose old disk listed them. An independent model-run test of that fix rolled all stores back, and the cell served an overwritten object with all six witnesses running.

**Limit.** A store learns of the drain with its next heartbeat, and `drain` does not wait for that. And until a stopped witness has lost its ID, it counts
as silent if another witness is silent too.

**Cost.** The identity file and the heartbeat's response have one more field. A rollback that only draining witnesses know of goes unnoticed while they are down.

**Tests.** `TestRestartedCellNeedsNoDrainedWitness` and `TestDrainingWitnessesRevealARollback`.
