# A scenario assumed that a replay takes at most 500 ms

**Found by** `TestFrozenRangeUnfreezesWithoutController` itself.

**How it showed.** Its setup failed, because the freeze had not been applied again 500 ms after the restart of all stores.

**Cause.** The test was wrong, because nothing promises that time. The product has not become measurably slower: the time was exceeded in 3 of 800 seeds
before the latest fixes to elections and merges, and in 5 of 800 after them, by at most 210 ms.

**Fix.** The setup polls for the freeze. The faults and the assertions about the aborted merge are unchanged. An independent model-run review checked the change.

**Cost.** None.

**Test.** The scenario passes with all 800 seeds.
