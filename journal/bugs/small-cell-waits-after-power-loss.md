# A cell of four or five machines waits for one machine after a power loss

**Found by** an independent model-run test of [overlapping failures](../position-holders.md#on-real-processes).

**How it shows.** All machines lose power, and one with a voter stays down. No write succeeds for the simulated minute that the test waits, although two voters and all other machines run. Writes resume once the store is declared lost.

**Cause.** A restarted replica needs evidence that its disk is not an old one. [Position holders](../position-holders.md) give that without the silent voter, but they take six machines.

**It is open.** The wait is [necessary with three machines](../../docs/recovery.md#waits-that-are-necessary). With four or five, the other machines could be holders, and `test/model` finds three holders safe against one old disk.
That design was not built, because it trades the wait for a way to lose a write:

1. A and B commit a write, which has not reached C. The other machines record B's position.
2. All lose power. B's disk drops the write, and the other machines' disks drop the position, as one model of disk may in one power loss. A stays down.

The running nodes are in the same state as after a plain power loss, in any design that keeps a write's contents only on its voters. Only one of the range's disks is old, so a small cell promises to keep that write, and it does.
A cell with holders assumes that at most one machine has old disks. So the wait can go only if small cells get that assumption too. In the model, one old holder of three beside the old store is enough for the loss.

Four machines would also get a new outage. With two of them down, a range whose two other voters run serves today. Its writes would have no holder outside the range, so they would have to wait, or the power loss would.

**Tests.** `TestKnownBugCellOfFourOrFiveMachinesWaitsForOneAfterAPowerLoss`, whose control has six machines. `TestCellOfFourOrFiveMachinesLosesNoWriteToOldDisksOutsideTheRange` runs the history above.
