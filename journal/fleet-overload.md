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

## Many silent caches
The first run on 984 machines failed 74% of 656,000 arrivals/s. The likely trigger was the network's delay on idle links. Each generator dialed 33 times per second,
each cache forwarded about 1,100 requests per second, and the busiest tenth refused 26,000 per second where 2,700 were its share. The servers sent 26 messages per
successful operation. Failovers and retries after a timeout were outside the retry budget, so an operation left a copy in every queue that it passed.

`internal/clientcore/failover_test.go` reproduces this with the real client, 16 cells and model caches, which are queues with a cost per message. Counts for 10 s, about 51,000 operations:

| Fault | Build | Attempts | At another cell | Dials | Failures | Failures in the next 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| Every cache pauses for 1.5 to 3 s, at 55% utilization | Before | 183,600 | 24,000 | 493 | 31,500 | 69% |
| | After | 71,400 | 2,300 | 419 | 17,500 | 0 |
| Every link stalls for 1 to 4 s, at 30% | Before | 71,300 | 18,300 | 2,561 | 7,400 | |
| | After | 58,100 | 3,100 | 1,323 | 750 | |

Each change by itself, as attempts per operation and failures, over three seeds. Every row already has the limit of 8 fallback cells.

| Change | Every cache pauses, 55% | Every link stalls, 30% | Half of the cells pause, 30% |
| --- | --- | --- | --- |
| None | 3.55, 59% | 1.37, 12.9% | 1.15, 8.2% |
| A second failover needs budget | 2.90, 59% | 1.31, 11.1% | 1.13, 7.4% |
| A timeout without budget makes the next attempt long | 2.26, 57% | 1.36, 12.9% | 1.13, 8.4% |
| At most an eighth of the cells are bypassed | 3.80, 58% | 1.38, 8.0% | 1.29, 13.1% |
| Those three | 1.80, 46% | 1.31, 6.1% | 1.22, 13.2% |
| Those, and a silent cache gets one attempt at a time | 1.44, 37% | 1.15, 1.5% | 1.09, 12.1% |

**The cost** is in the last column: when the other cells do have room, the limit on bypasses fails more operations, because the backlog is shed when its cell returns.
Holding back attempts gains nothing without that limit, since some cache always looks responsive. A retry after a timeout is made long and not late, because
a backoff would delay the writes that wait for an election.

On 84 one-core machines, every cache was paused for 1.5 to 3 s at 154,000 arrivals/s. The first two pairs had earlier versions of the overload meter below. Only the first has the generators' results.

| Run | Failed attempts, before / after | Forwards | Accepted connections | Failed requests |
| --- | --- | --- | --- | --- |
| 18 s | 2,243,000 / 615,000 | 307,000 / 33,000 | 6,200 / 8,200 | 600,000 / 366,000. From 6 s after the pause began: 199,000 / 490 |
| 14 s | 1,466,000 / 804,000 | 102,000 / 96,000 | 5,500 / 9,300 | |
| 14 s | 1,393,000 / 889,000 | 111,000 / 152,000 | 4,900 / 8,300 | |

Seven cells did not stay collapsed with either build. The caches accepted more connections after the change, for a reason that was not found.

### A cell without caches
**Wrong guess:** that failover to another cell covered the loss of a cell's caches. The client's tests said so, with scripted caches. A real cache has only its own cell's routes,
so it retried until the deadline: failover helped only a client that was cut off from a healthy cell. The cache now asks that cell's controller for
the route. `TestLossOfAllCachesOfOneCellFailsNoRequest` runs the real nodes, and fails without the lookup.

## A slow cache
After the loss of a zone on 984 machines, errors stayed at 3 to 5%. A tenth of the caches caused 71% of the failed attempts. Of the worst 12, ten had a
neighbour in the cell that failed under 800 attempts per second, against their own 2,300 to 5,200.

The cache reports its loop's lateness, and the client does not estimate it. A client of a large fleet has 10 samples per second and cache, its latency and refusals
include those of one tenant or range, and clients that disagree would cache a key twice. That alternative was not built.

In the model, one of three caches becomes three times as slow under 500 clients. On the 84 machines, one cache per cell shares its core with 3 busy processes.

| Share of the keys that a cache asks to move | Model, after 6 s | Machines: failed attempts in the last 6 s of each run |
| --- | --- | --- |
| None | 13% of the operations fail | 5.5%, 6.0%, 4.1%, 5.3% |
| An integral: +20% per second while over 40 ms late, else -5% | No failure. The share is a sawtooth from 31 to 52%. | No gain in two runs: 80,000 and 121,000 failed requests, against 53,000 and 61,000 without. At a lighter load, 420 against 5,900. |
| Proportional to the share of time over 40 ms late | Bursts of failures | Not run |
| Proportional to the mean lateness over 8 s | Swings from 30 to 71% with a period of 8 s, and fails at each peak | 0.5%, 0.3% |
| **That, with a quarter of the weight on the last 250 ms** | No failure. 11 to 12% of all keys move in every 2 s. | 0.5%, 1.9%, 1.1% |

**The integral passed every simulation and failed on the machines.** Real loops are late in bursts. The neighbours of a cache that was 191 ms late on average were 42 and 50 ms late,
so all three reached the maximum and no key moved. The machines do not show that the last row beats the one before; the model chose it. In its runs, the slowest caches' part of their
cell's requests fell from a third to between 19 and 28% by the end, and varied by up to 9 points from one 2 s to the next.

With equal caches in the model, no key moves at 80% utilization or when a third of the keys are shed, and 0.8% move at 120%. On the machines at 294,000 arrivals/s,
the hit rate was 54.1% without moves and 54.4% with the integral. For the final version it is unknown: the generators' results of the last runs exceeded a transfer limit and were lost.

Choosing a healthy cache takes 74 to 88 ns, against 72 to 74 before, in three local runs. A healthy cache's reply has no more bytes.

## Open
- **Neither change ran on more than 84 machines,** and the final build never ran the loss of a zone there. With the integral, that loss failed 24,000 to 113,000 requests, and 11,000 to 91,000 without it, so those runs show no gain.
- An operation without budget can still have three attempts: the first, one failover and a long one. Model caches at 150% utilization that start without connections stay at 2.5 attempts per operation, down from 6.
- A cache with a punctual loop and a slow network keeps its keys. So does a cache whose neighbours are all as late, whatever room other cells have. No metric shows the share that a cache asks to move.
- A request's deadline counts from when the cache reads it, so a starved cache works on attempts that the client has given up.
