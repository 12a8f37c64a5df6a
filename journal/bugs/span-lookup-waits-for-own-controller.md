# Calls for healthy cells fail just after the stores of their home cell

**Found by** the simulated form of the containment check, with a span map that is too large to be sent whole.

**How it showed.** In three of four seeds, three to five calls of quiet accounts for healthy cells failed after 0.9 s. All began within 0.6 s of the loss of the stores of their client's home cell.

**Cause.** A cache that lacks a span asked its own controller three times, for 250 ms each, before it asked another. The client's attempt ended meanwhile. It got no second one, because it counts for the home cell, whose share the calls for that cell's own keys had used up.

**Fix.** A failed lookup at the cache's own controller is repeated at once at a random other cell. Leaving the own cell after one failure was tried first, and delayed the return to it.

**What remains.** A call whose span the client does not know still counts for the home cell. If its attempt times out for another reason during that cell's outage, it can fail without a retry.

**Tests.** `TestSpanArrivesWithinOneAttemptAfterTheLossOfTheOwnController`.
