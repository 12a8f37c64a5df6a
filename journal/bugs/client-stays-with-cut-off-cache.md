# A client stays with its only listed cache after that is cut off

**Found by** both runs with [lasting faults](../lasting-faults.md), in about one seed of a thousand. **It is open.**

**How it showed.** Every call of a Go client failed for 30 s after one cache was cut off from the cell, although another cache served.

**Cause,** by reading the logs. The other cache was drained or in maintenance when the fault began, so the client's list had one cache. The client gets its list from that cache, which still answered and no longer heard the controller. So it learns that the other is back only after 30 s, when the cache calls its routes outdated.

**Not tried.** A client could return to its endpoints as soon as all listed caches fail. It was found too late to test that against the outage of a whole cell, in which every client would do so.

**Test.** `TestKnownBugClientStaysWithItsOnlyListedCacheThatIsCutOff`.
