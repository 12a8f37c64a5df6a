# The simulation's collectors starved its own progress check

**Found by** seed 28 of `TestRandomFaults`, after an unrelated change of messages.

**How it showed.** After all faults were repaired, one Put was shed for two minutes.

**Cause.** The seed gave the cache a limit that one page of a listing fills. Two garbage collectors paged over hundreds of ranges, whose number the imports kept
raising, so one of them nearly always had a page in flight. Shedding is right under such a load. The first guess was a leak in the limiter, but its total kept returning to zero.

**Fix.** With that limit, the collectors stop 10 s into the progress check, as any other fault ends. The same run then passes. A run whose check takes less is unchanged.

**Cost.** None in the product.

**Test.** `TestRandomFaults`.
