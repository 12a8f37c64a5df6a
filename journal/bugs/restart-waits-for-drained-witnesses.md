# A restarted cell waited for its drained witnesses

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** Three witnesses were added, and the three old ones were drained and stopped. All other nodes restarted 5 s later. The cell
served nothing until `zephyr remove`.

**Cause.** After a restart of all stores, a cell [waits for a majority of its witnesses](outdated-witness.md). The stores' list had every
witness with an ID, and a drained one keeps its ID until it has been silent for 15 s.

**Two fixes were built and undone.** An independent model-run test of each rolled all stores back on real processes, and read an overwritten object.

| Fix | How it lost writes | Test |
| --- | --- | --- |
| The list omits draining witnesses. | They got no further durable positions, but still verified a store whose old disk listed them. | `TestDrainingWitnessesRevealARollback` |
| A store saves which witnesses are draining, and skips those that do not answer. | That record is rolled back with the disk, and the drain may have been cancelled since. | `TestCancelledDrainHidesNoRollback` |

**Why the wait stays.** In the second history, the running nodes have the same disks as after the restart above, and half of the witnesses know of the lost
writes. So while a drain can be cancelled, no rule of the stores can end the wait and keep that guarantee. With the drain finished at time T:

1. All nodes stop at T. All but the three drained witnesses start.
2. The drain is cancelled, and a Put is acknowledged, which the three save. All nodes stop. The others are rolled back to T, and start.

The running nodes cannot tell the two apart, whatever they stored up to T. The guarantee forbids service in the second, so the first waits too. Only an order that removes a witness
for good excludes the second history, and `zephyr remove` is that order.

**Cost.** If half of a cell's witnesses are stopped just before all its stores, the cell waits until one of them starts or they are removed. `status` names them.

**Test.** `TestKnownBugRestartedCellWaitsForDrainedWitnesses` shows the wait and its end.

**A shorter wait.** The retirement of a witness is such an order too, and it only waited for half the dead timeout. The controller now retires a drained witness
as soon as its connection closes, or after 3 s of silence. That needs no new rule in the stores. After a stop of the process, the wait remains only if the stores
stop within 2 s. A silent machine still took about 15 s, because the revocation waits for its leases. `TestRestartedCellDoesNotWaitForDrainedWitnessesThatHadStopped` shows it.

The stores' list now drops a drained witness as soon as its revocation can no longer be cancelled, so a silent machine takes about 5 s. `TestRestartedCellDoesNotWaitForTheLeasesOfDrainedWitnesses` shows it.
What remains is the time to notice the stop.

**It is still a bug.** The manual listed that time as necessary for a while, and a second reader undid that. The two histories bind only a design in which a drained witness keeps its ID.
The same cancellation and rollback after its retirement are already beyond what the witnesses reveal, like those of `TestBeyondFaultModelReplacedWitnessesVerifyARolledBackCell`.
So a controller could retire the witness before `zephyr drain` returns, and give it a new ID only after a cancellation. That design has not been built.
