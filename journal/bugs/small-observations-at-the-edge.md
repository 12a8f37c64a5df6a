# Small observations about the gateway and the clients

Independent model-run tests saw these once, or found them by reading. This entry says what became of those that no other entry covers.

| Observation | Result |
| --- | --- |
| Eight concurrent DeleteBucket calls took 4.2 s. | Fixed: a deletion uses a mark that exists, where it used to fail the others with a new one. |
| `max-uploads=0` returned all uploads. | Fixed with [the listings](gateway-listings.md): the page is empty. |
| The keys `/`, `//` and `///` get 400. | No bug: versitygw refuses them before the gateway sees the request, and nothing changes. |
| After killed gateways, some files had no object. | No bug: an intent names each, and the collector enqueues it after 12 hours. The test that kills gateways under load requires that none remains then. |
| A location that two records share is listed as garbage while one is live. | No bug in the gateway, whose blobs belong to one key. The API documents it, because Zephyr does not interpret locations. |
| With both caches of a cell paused, three S3 requests took 1.7 s together. | Not run again. They make about eight calls, and a client leaves a cell only once each of its caches has been silent for 300 ms. |
| Lists that nobody canceled took a cache of 128 MiB to 140. | Fixed, and [measured again](request-paths-exceed-memory.md). |
| Sixty callers with highly compressed bodies slowed another client's puts. | [Fixed](http-memory.md). In one run each, with bodies that expand to 200 MiB, its median went from 1 to 623 ms on 07d79ff, and now from 2 to 5 ms. |
| A write with an ETag in `If-None-Match`, or with both conditions, gets 501. | No bug: nothing changes. The README misdescribed it, and now says so. |
| The keys `../../x` and `a/../../../x` get 400. | No bug: they are refused like `/`, and the README now says so. |
| On a busy machine, the abort of an upload with 10,000 parts took 27 s. | No bug, only slow: the upload ends with the first write, and its parts are then deleted one by one. The collector finishes that after a crash. |
| A comma inside a quoted ETag split it, so its middle could match. | Fixed, and shown by `TestConditionsMatchEachETagOfAList`. |
| 1,100 stalled PUTs gave a GET `SlowDown`. | No bug: a gateway serves 1,024 requests at once, which its README now says. The PUTs need the only account's signature, and beside 1,000 the GET succeeded. When their peer went silent, TCP keep-alive ended them after 144 s, and no blob remained. A peer that stays connected keeps its requests, because the gateway has no idle timeout for a body, unlike S3. |
| `ListRanges` showed healthy ranges as `unavailable` or `unreported` during splits and merges, in 8 of 240 calls. | [Fixed later](listing-during-split.md). The stores report a split one by one, and the controller [claims no health without a report](status-calls-dead-range-healthy.md). The alert waits a minute, and [a partial backup](partial-backup-skips-splitting-range.md) 10 s. |
| `verify` sometimes exits with 1 while ranges merge or move. | No bug, by reading: it [names the ranges that three rounds could not verify](verify-skips-changed-ranges.md), and calls none inconsistent. |
| The help of `remove` said that it works without a controller. | Reworded like the manual: that holds for a store, and [a witness needs one](../control-leads-without-a-bug.md). |

**Cost.** The linked entries have theirs. The other two fixes add no call to the cluster, and were not timed.
