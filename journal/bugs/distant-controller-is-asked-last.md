# A distant controller was always asked last

**Found by** `TestRandomFaultsThatLast`.

**How it showed.** With a round trip of 900 ms between two cells, the drain of one never moved its last range.

**Cause.** A search asks last the stores that have given no reply. One offer reached the other cell's controller too late for its deadline of 2 s. Each later one then asked both followers first, and so was late again.

**Fix.** A redirect that names a leader clears that store's failure.

**Wrong guess.** Starting the next call at the redirect's address changed nothing, because the order by failures overrides it.

**Test.** `TestCallerReachesADistantControllerThatHasMissedOneDeadline`.
