# Drains left a store that was down without a majority of its holders

**Found by** the promise check's scenarios, in 5 of 160 seeds.

**How it showed.** Three holders of a store were drained while it was down. It returned, and needed both remaining ones. One of those had failed, so a range with two running voters stayed down.

**Cause.** A store changes its holders only while it runs, and a drain considered only replicas.

**Fix.** The drain that would take the third holder waits until the store has returned or is removed, and says so. A controller that has not heard from the store does not know its holders, and counts every drained store.

**Rejected.** The store could ignore a silent holder beside three retired ones. Then two returning holders, instead of three, could prove an old disk.

**Cost.** Such a drain can wait for the ten dead timeouts after which an empty store is retired, or for the end of its maintenance. Three holders that are lost instead of drained [remain a known issue](../../docs/known-issues.md#a-returned-store-waits-for-both-of-its-remaining-holders).

**Test.** `TestDrainLeavesAStoreThatIsDownThreePositionHolders`.
