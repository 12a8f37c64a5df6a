# Large replies queued without a bound on their delay

**Found by** an independent model-run test of overload, as a suspicion from reading. The simulation confirmed it.

**Symptom.** Behind a link of 2 MB/s between two cells, four times the capacity in gets or pages of 8 KB objects left 45% of the goodput in three seconds, and then none. A quiet tenant's calls timed out, also after the flood. On such a link from the stores, its pages timed out too.

**Cause.** It is the mistake of [the write overload](write-overload.md) in the other direction. Forwarded reads had no limit, and one that had timed out no longer counted while its reply still queued. The limit at a store counts requests, starts at 4,096 and falls by a fifth for each round trip, which a queue of seconds makes far too slow.

**Fix.** The reads at each store and at each cache of another cell pass an `admission.DelayLimit`, shared fairly by account. Its unit is one read, because the size of a reply is unknown in advance. A forwarded read counts until it is answered, and a fetch waits 500 ms longer for a reply that the store has begun in time. Without that, the replies of a sudden flood arrived after their timeouts, and goodput was 55% instead of 85%.

**Wrong guess.** The same limit for both kinds shed reads in the fleet simulation: forwarded ones are held for up to 250 ms on a congested connection, and complete in bursts. Their target is twice that. Comparing this count with the cost that an account holds, in which a page is 66, refused the gets of an account with a few pages in flight.

**Cost.** While every reply of a store takes over 60 ms, reads beyond what it answers in 250 ms go to another replica or are shed, where they used to queue. A fetch at a silent replica, whose hedge is lost too, is no longer repeated within its attempt.

**Test.** `TestFloodOfLargeRepliesIsShedWithoutCollapse`.
