# The new limits took distance and pauses for queues

**Found by** an independent model-run test of the fixes to [the limit on writes](write-limit-side-effects.md) and to [queues of replies](reply-queues.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a round trip of 80 ms to a store or another cell, an idle cluster refused two thirds of a burst of 50 puts, and bursts of gets. | Every reply counted as slow, so the limit fell to what the light load had in flight. | For reads, the lowest recent latency, up to 150 ms, does not count. The lower minimum for writes was undone. |
| With fsyncs of 200 ms, a short pause of the cache left 35% of the puts refused for as long as they lasted. | The pause looked like a slow link, and lowered the limit to that minimum. Slow writes never raise it. | That minimum was undone. |

**Wrong guess.** Measuring the path from the end of a congestion hold gave samples near 0, because a held request leaves early with any other message.

**Cost.** Under overload, the queue to a distant peer is longer by its round trip.

**Test.** `TestDistantPeersShedNoBurst`.
