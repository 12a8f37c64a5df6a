# Overload that spreads in a fleet

## Problem
On 240 one-core machines, a rate that 12 machines served per cell made single cells collapse, and they
stayed collapsed. With 830 clients and 200,000 arrivals/s, goodput was 47,000 and 72,000 in two runs, and
the servers sent 14 to 28 messages per successful operation. The caches of a collapsed cell sent 15,000 to 28,000
messages per second for 2,500 arrivals, while their processes got 11% of a core: packets took the rest.

## Causes
Found by reading the client against those counts. All three grow with the number of cells.

| Cause | Change |
| --- | --- |
| A connection carries a few requests per second, so above 60 ms of latency every request caused a ping, and above 300 ms a failover. | Both delays grow with the round trip of the last ping. |
| One retry budget per client: the successes in 19 healthy cells paid for retries at the twentieth. | One budget per cell. |
| If no cache of a cell responded, every client used the first cache of the first cell. | The key chooses the cache. |

The benchmark also opened 30,000 or more TLS connections at the full rate, which started the collapse. `--ramp-up` avoids that.

## Result
20 cells and 498 clients, one run each on different machines. **The four changes were measured only together,**
for lack of time on the machines. Each of the three above has a test of its own effect.

| Arrivals/s | Before: goodput, errors, get p99 | After |
| --- | --- | --- |
| 120,000 | 122,000, 0.13%, 2,654 ms | 122,000, none, 270 ms |
| 200,000 | 196,000, 3.5% | |
| 240,000 | | 235,000, 1.5% |
| 320,000 | 229,000, 29% | |
| 400,000 | | 179,000, 55% |

The cost: a cache that was slow and then stops is abandoned after up to 900 ms instead of 300.

## Open
- **Goodput still falls beyond saturation.** An attempt that times out is retried at once, outside the budget.
- **After the loss of a zone, errors grow for as long as they were observed,** on 240 and on 984 machines, but
  not on 12. Most are timeouts. Only 12 of 164 surviving caches sent far more messages than the others, and almost no range
  moved between cells. The cause is not established. Each generator redials 164 silent caches every 2 s, and the cost of that was not
  separated from the 50% more load on each surviving cache.
- In the first run on 984 machines, two cells failed 4% of all requests at a light load. Their caches used 24 to 41% of
  a core, instead of 12%, for few messages. The guess is a handshake storm: a client abandons a connection after 2 s of silence, the
  handshake included, and dials again without backoff. No profile was taken.
