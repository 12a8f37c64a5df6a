# One outdated witness verified a rolled-back cell

**Found by** an independent model-run test of [the fix for skipped voters](skip-without-proof.md).

**How it showed.** All stores of a cell were rolled back. One witness had been down during the lost writes, or shared a disk
image with a store, and booted first. The cell served old data and accepted writes until another witness booted.

**Cause.** One witness with a durable position was enough if the others were unreachable.

**Fix.** Without a store that has kept running, a disk counts as verified once a majority of the cell's witnesses has shown
a position, or all of them have answered. A witness with an empty disk is no part of that majority.

**Why the first attempt was undone, and wrongly.** It hung a script that restarts all stores while two witnesses are cut off,
and four of 600 seeds needed an operator. That wait is needed. After a power loss at time T, and after the rollback of the
stores and one witness to time T, those four disks are the same byte for byte. So the script was wrong. It now also tells the stores
to stop waiting for the two witnesses, as `zephyr remove` does, and is otherwise unchanged.

**What remains.** A rollback of all stores goes unnoticed while a majority of the witnesses is outdated too and the others are
down. Waiting for every witness would narrow that to all witnesses, and no rule can close it. It would also make one lost witness
stop a cell after each restart of all stores, so it was not chosen.

**Replaced witnesses.** A store also asked only the witnesses that its disk lists, as an independent model-run test showed. Suppose that they were down from before the images
until after the rollback, and were replaced meanwhile. They then verified the cell, although their replacements knew of the lost writes. The controller refuses
IDs that it has not issued, so nobody ever asked the replacements. On real processes the cell served old data for all 40 s of a run.

A store now asks any witness of its cell that sends it a heartbeat and is not on its list. The same run then served no read. That is a race with the first election, so
it bounds the wrong answers and does not rule them out. It exposes only the stores that the witness tries, which include those of the system range.
One fear was wrong: that a cell which two concurrent `init` commands have founded twice could lose its stores to the other's witnesses. The cell that the root refuses registers no witness,
and on real processes its witnesses joined the accepted cell without harm.

No rule can do without the replacements. Take two histories, in which the three old witnesses stop at time T:

1. They are replaced, and a Put is acknowledged, as the guarantees require of a cell with three live witnesses. All nodes stop, and the stores are rolled back to T.
2. All other nodes lose power at T.

Then the stores and the old witnesses start. They have the same disks in both, and in the second they are the whole cell, undamaged, so they must serve. They cannot wait for
replacements, which do not exist in that history. `TestBeyondFaultModelReplacedWitnessesVerifyARolledBackCell` runs the first. The second release promised to reveal every such
rollback, [which no design can](short-rollback-of-all-stores.md#no-complete-fix-exists).

**Cost.** After a restart of all stores, a cell waits for a majority of its witnesses or for `zephyr remove`, which `status` names.

**Tests.** `TestOutdatedWitnessVerifiesNoRolledBackCell`, `TestReplacementWitnessesRevealARollback` and `TestRestartedCellNeedsOnlyAMajorityOfItsWitnesses`.
