# Packets, peers and timers in the shapes of real fleets

## Problem
The third version failed between real machines in ways that [the simulated fleet](fleet-simulation.md) did not show. Its datagrams were free, each client had a machine to itself, all peers cost the same, and no host took CPU time.

## The model
A machine now has a cost for each datagram, a queue beyond which it drops them, a cost for a peer without a recent packet, slices that its host takes, and several processes. A late client catches up with its arrivals.

The one-core machine has 33 µs per packet and 27 per peer, which gives the recorded 15,000 and 8,400 packets per second. The four-core machine is a guess. With 4 µs per packet and 4 per peer, 125 clients had a median of 102 ms, and with 3 and 2 they had 20, against the recorded 36. The second was kept. The host takes 30%, in slices of 3 ms.

```sh
go test ./test/fleet -v -run 'Shapes|SmallCaches|Proxies' -shape-divisor 12
```

A divisor keeps the load of each connection. But it does not lengthen the caches' batches to their stores, so it overstates those packets. The stores are models without costs, and no cache shares a store's machine.

## What it reproduces
One seed, a twelfth of the size. The times are the get p50 / p99 in ms.

| Shape | Recorded, third version | Simulated, third version | Simulated, now |
| --- | --- | --- | --- |
| 125 clients | 36 / 82 | 20 / 57 | 18 / 52 |
| 2,000 clients on 125 machines | 190 / 983, 3.9% errors | 120 / 216, no errors | 164 / 265 |
| The same behind proxies | | | 20 / 65 |
| 5,000 front ends | | 301 / 451 | 312 / 767 |
| One-core caches, 492 clients | 31% errors | 254 / 401, no errors | 265 / 432 |
| The same, and the host takes half | | 36% of the goodput, 1.45 attempts and pings per arrival | Full goodput, 0.02% errors, 1.02 |

**It reproduces the latency of many senders, and the collapse of small caches. It does not reproduce the errors of 2,000 clients.** With slices of 30 ms, a host share of 40% and a queue of 30 ms, the third version had 291 / 1,153 ms and still no errors. So the absence of errors in the last column proves little for that shape.

Credit has removed the collapse. In every shape, hedges, retries and pings are at most 3% of the load, so no further rule was added to hold them back.

Direct clients are slower than with the third version. With `-max-datagram-wait 30ms` their p99 is 1,105 ms against 427. A likely cause is that a hedge needs credit, which a connection with a send interval seldom has at that moment, so a lost datagram waits for its timeout. That was not tested.

## Changes
**Independent arrivals no longer pass for waiting callers.** The batcher sent everything whenever the outstanding calls reached their recent peak. At 40 outstanding calls, 6.3% of independent arrivals did that. It now requires the same peak as in the previous window, which 1.2% reach. Behind proxies, in three seeds:

| | Packets per cache and second | Get p50, ms | Get p99, ms |
| --- | --- | --- | --- |
| Before | 4,988, 4,924, 5,064 | 20.6, 22.1, 21.8 | 69, 68, 68 |
| After | 4,420, 4,299, 4,606 | 19.5, 20.4, 18.3 | 65, 56, 52 |

**The fallback to TCP follows the measured silence.** A client left its datagrams after a fixed 100 ms without a reply, which is less than a round trip in the slow shapes. With a call every 80 ms, 16% of the calls took the stream at a round trip of 160 ms, and 35% at 320. Now at most 0.1% do. That is from a unit test: the simulated network lacks this rule, so its effect on latency is unknown.

## Tried and not kept
2,000 direct clients, which had 160 / 260 ms, in one seed:

| Variant | Get p50 / p99, ms |
| --- | --- |
| Every reply waits 4 ms for others; 12 ms | 155 / 248; 147 / 251. Behind proxies it lost: 24 / 77 and 27 / 86, against 21 / 69. |
| The send interval integrates the packets' wait beyond 10 ms | 100 / 634 |
| The send interval starts at a wait of 10 ms instead of 25, with a factor of 6 instead of 3, averaged over 0.5 s | 112 / 246 |
| From 5 ms, with a factor of 12, over 1.5 s | 87 / 222 |
| From 5 ms, with a factor of 6, over 0.5 s, and replies wait 8 ms | 93 / 191 |

The last three are promising, because a get passes the cache's packet queue four times or more, and the send interval only once. But a threshold of 5 ms is within the waits of a busy cluster on one machine, and its cost there was not measured.

A fixed budget of packets per machine was not built. A budget that suits these machines, such as 20,000 per second, would hold the requests of 256 clients on one large machine for about 10 ms. The budget has to be learned from the packets' wait, which is what the send interval does.

## The question for a cluster
[The runs](fleet-runs.md) have answered it, and led to [the packet budget](packet-budget.md).

With one cell at 240,000 operations per second and 2,000 clients on 125 one-core machines: do the clients behind proxies have no errors and a get p99 of at most 150 ms, and does a generator's one core carry its proxy? The same run without proxies tells whether the errors that the model lacks are still there.
