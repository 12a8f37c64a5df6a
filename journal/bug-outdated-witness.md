# One outdated witness verified a rolled-back cell

**Found by** an independent model-run test of [the fix for skipped voters](bug-skip-without-proof.md).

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

A store also asks only the witnesses that its disk lists, as an independent model-run test showed. Suppose that they were down from before the images
until after the rollback, and were replaced meanwhile. They then verify the cell, although their replacements know of the lost writes.
`TestKnownBugReplacedWitnessesVerifyARolledBackCell` shows it. The stores and every witness that they know have the same disks as after a power loss at
the time of the images, after which the cell must serve. So a report from a replacement could shorten the time of wrong answers, but not prevent them. It was not built.

**Cost.** After a restart of all stores, a cell waits for a majority of its witnesses or for `zephyr remove`, which `status` names.

**Tests.** `TestOutdatedWitnessVerifiesNoRolledBackCell` and `TestRestartedCellNeedsOnlyAMajorityOfItsWitnesses`.
