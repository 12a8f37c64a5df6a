# A store stayed declared as lost after its return

**Found by** an independent model-run test of recovery, by reading. A scenario then showed it.

**How it showed.** `zephyr remove` reached a store's peers just before it returned. Their next restart skipped it without proof.

**Cause.** A peer withdraws a declaration when the store becomes live. That happened while the declaration was still being saved.

**Fix.** The peer looks again after saving. It costs nothing.

**Test.** `TestStoreThatReturnsWhileItsLossIsSavedIsAwaitedAgain`.
