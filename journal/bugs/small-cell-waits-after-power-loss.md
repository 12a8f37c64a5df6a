# A cell of four or five machines waits for one machine after a power loss

**Found by** an independent model-run test of [overlapping failures](../position-holders.md#on-real-processes).

**How it shows.** All machines lose power, and one with a voter stays down. No write succeeds for the simulated minute that the test waits, although two voters and all other machines run. Writes resume once the store is declared lost.

**Cause.** A restarted replica needs evidence that its disk is not an old one. [Position holders](../position-holders.md) give that without the silent voter, but they take six machines.

**It is open.** The wait is [necessary with three machines](../../docs/recovery.md#waits-that-are-necessary). That argument does not cover four or five, for which nothing has been designed.

**Tests.** `TestKnownBugCellOfFourOrFiveMachinesWaitsForOneAfterAPowerLoss`. Its control has six machines.
