# A forwarded List could shed itself

**Found by** the simulation, in 3 of 300 seeds with two cells. The low limit that showed it had then been removed from those seeds.

**Symptom.** With a `--max-in-flight` near the cost of one page, a List that crossed into another cell and back was refused in every attempt.

**Cause.** The first cache still held the page's cost when its remainder came back, and admitted that like a new request.

**Fix.** A request that two caches have admitted is counted, but refused only for lack of memory. Seeds with two cells have the low limit again.

The simulation later showed the same with the share of stalled requests: a page that took over 100 ms held it, and its remainder was shed for the lack of it. Such a request now needs none.

**Cost.** Such requests can exceed `--max-in-flight`. The limits of the forwarding caches bound them.

**Tests.** `cache.TestPageThatIsForwardedBackDoesNotShedItself`, `cache.TestSlowPageThatIsForwardedBackDoesNotShedItself`.
