# `restore --cell` reported that all keys serve, although their new cell was lost too

**Found by** an independent model-run test of the operator's tools.

**How it showed.** An interrupted run had given the keys to a cell that was then lost. The repetition printed that all keys take reads and writes, and exited with 0.

**Cause.** The command took every key of another lost cell for one that had always been there. The root's map has only a span's current cell.

**Fix.** It lists those keys as unavailable instead of that line. It exits with 1 if it has opened no range, because all of its keys may then be there. A run that has opened some still succeeds, so that two cells that were lost together restore one after the other.

**Cost.** Repeating a completed restore fails until the other lost cell is restored.

**Tests.** `TestCellRestoreFailsIfAnotherLostCellMayHaveAllItsKeys`.
