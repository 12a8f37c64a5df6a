# Overload that spreads in a fleet

## Problem
On 240 one-core machines, a rate that 12 machines served per cell made single cells collapse, and they
stayed collapsed. With 830 clients and 200,000 arrivals/s, goodput was 47,000 and 72,000 in two runs, and
the servers sent 14 to 28 messages per successful operation. The caches of a collapsed cell sent 15,000 to 28,000
messages per second for 2,500 arrivals, while their processes got 11% of a core: packets took the rest.

## First causes
Found by reading the client against those counts. All three grow with the number of cells.

| Cause | Change |
| --- | --- |
| A connection carries a few requests per second, so above 60 ms of latency every request caused a ping, and above 300 ms a failover. | Both delays grow with the round trip of the last ping. |
| One retry budget per client: the successes in 19 healthy cells paid for retries at the twentieth. | One budget per cell. |
| If no cache of a cell responded, every client used the first cache of the first cell. | The key chooses the cache. |

The benchmark also opened 30,000 or more TLS connections at the full rate, which started the collapse. `--ramp-up` avoids that.

### Result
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

## The loss of a zone
After those changes, errors still grew for as long as they were observed after the loss of a zone, on 240 and 984 machines.
Counters from each of 120 one-core machines showed why. A surviving cache ran out of CPU for **packets**, at 12,500 per second, and its
process got 12% of the core. Its long iterations lowered the store limits although the stores were idle. Each client could retry 10 times
per second with a burst of 100 whatever its traffic, so 498 clients tripled the requests.

**Wrong guesses:** a handshake storm, and ranges moving between cells. The counters showed neither.

Single runs of 10 cells at 110,000 arrivals/s, over TCP. The rows were matched to the changes afterwards, by the names of the runs.

| Change | Failed requests in 10 s | Get p50 / p99, ms | Packets in, out per cache and second |
| --- | --- | --- | --- |
| None | 45,000 | 188 / 2,327 | 6,490, 5,870 |
| The retry budget follows the client's traffic | 28,000 | 162 / 811 | 6,380, 5,730 |
| That, and the store limit discounts up to 250 ms of path latency instead of 50 | 37,000 | 166 / 827 | 6,380, 5,710 |
| A congested connection holds new calls, as in Nagle's algorithm | 93 | 190 / 1,065 | 5,620, 5,640 |
| Pings adapt to the wait for replies, and sparse streams delay their acknowledgements | 32,000 | 137 / 1,311 | 6,100, 5,430 |
| All | 0 | 103 / 344 | 5,510, 5,200 |

The hold is most of the gain. The change to the store limit showed none by itself here; its test sheds reads without it. The backoff between
dials was not measured apart. With all changes, a zone loss at 70,000 arrivals/s had no error, where up to a third of a second's requests failed before.
Datagrams made no difference to goodput on these machines: 179,000 against 180,000 over TCP, with the generators as the limit.

## The generator hid the limit
A generator sent at most 256 arrivals per iteration. On a starved machine that capped its rate, and it dropped the rest as unsent.
With 4,096, the p99 of its send delay at 280,000 arrivals/s fell from 1,008 to 87 ms. Goodput then reached 35,500 per cell at 38,000 arrivals/s,
and a few caches collapsed: at under 20 iterations per second their calls to stores and witnesses timed out, and were retried.

## Tried against that, and dropped
- **Starvation limit:** after three ticks that are over 60 ms late, the request limit falls from the work in flight, down to 1/32.
- **Store limit floor:** the lowest store limit grows with the path latency.
- **Errors as samples:** refusals and timeouts count in the congestion estimate. In a second variant a refusal counts as the longest delay.
- **Strict hold:** above 60 ms of queueing, a connection keeps its interval although it has all replies.

Seven cells of one-core machines, in single runs of 6 and 12 s. The last column is from two rounds in alternating order. The zone is lost after 2 s.

| Variant | Goodput at 266,000 arrivals/s | Failed requests, zone loss at 98,000 | At 122,500 |
| --- | --- | --- | --- |
| **None** | 249,000 | 8,800, and about 10 per second after 2 s | 75,000, 16,000 |
| Floor | | | 73,000, 158,000 |
| Strict hold | | | 71,000, 36,000 |
| Starvation limit and floor | | | 77,000 |
| Those and errors as samples | 248,000 | 63,000 | |
| All, with the second variant | 241,000 | 32,000 | |
| The same without the starvation limit | 210,000 | 14,000 | |

None gained. **The guess that `store_limit` refusals for idle stores are needless was wrong:** they are what keeps a starved cache from
admitting more than it can finish. With the floor, the slowest caches collapsed more often, and the starvation limit only restored the refusals under another name.

**An earlier and longer hold** (from 6 ms of queueing, for 4 times the excess) cut a cache's inbound packets by 12 to 31% and raised the latency. On 104
four-core machines at 720,000 arrivals/s the get p50 / p99 was 34 / 147 ms, between two runs of 28 / 105 and 26 / 116 without it. All of these were throwaway patches.

## Open
- **A slow cache keeps its share of the keys.** After the loss of a zone on 984 machines, errors no longer grow, but stay at 3 to 5%. A tenth of the caches cause
  71% of the failed attempts. They serve 4,200 requests per second where the better half serves 4,900. Clients do not move keys away from a cache that sheds.
- **Failover to other cells multiplies the load when many caches are silent at once.** The first run on 984 machines failed 74% of 656,000 arrivals/s. The likely trigger was the
  network's delay on idle links. Each generator dialed 33 times per second, each cache forwarded about 1,100 requests per second, and the busiest tenth refused 26,000 per second where
  2,700 were its share. The servers sent 26 messages per successful operation. Failovers and retries after a timeout are outside the retry budget. The run ended
  after 18 s, while the one generator that was watched had risen from 0 to 31% of successes.
- A request's deadline counts from when the cache reads it, so a starved cache works on attempts that the client has given up.
