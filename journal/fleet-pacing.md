# Pacing between machines

## Problem
On real machines, 10,000 operations/s took 96% of the CPU of every server, measured from outside, and
the median get took 13 to 17 ms. Each operation caused 3.4 socket writes. A loop that is paced at
250 µs writes to each peer up to 4,000 times a second, whatever the load.

## The machines
Nested virtual machines on shared hosts. Traffic passes through a user-space tunnel with one thread
per machine, and the host's work for a machine counts against its CPU quota. A plain TCP echo with
200-byte messages and no Zephyr, from a 2-core machine:

| Peers | Round trips/s | CPU of the whole machine per round trip | p50 / p99 |
| --- | --- | --- | --- |
| 1, on 32 connections | 2,000 | 182 µs | 1.4 / 3.0 ms |
| 1, on 32 connections | 16,000 | 60 µs | 1.9 / 6.4 ms |
| 1, on 32 connections | 32,000 | 35 µs | 3.4 / 16.7 ms |
| 6 | 2,000 | 270 µs | 1.7 / 3.6 ms |
| 6 | 16,000 | 63 µs | 1.9 / 15.9 ms |

Between two loaded servers, 300 echoes per second had a p50 of 2.3 to 3.4 ms and a p99 of 6.6 to
15.5 ms. A get needs two round trips in sequence, so the 15 ms limit is at the level of the noise.

## Options
Runs of 5 s on twelve 4-core machines, `workloads/main.json`, about 3,000 arrivals/s per client.
Latency is that of the worst class. Compactions after the preload overlap some runs, and change the
stores' CPU by more than any option does, so cache and witness CPU is the better guide.

1. **A longer interval for the whole loop.**
2. **One write per connection and 2 ms slot,** with the loop still at 250 µs. A reply to a request
   that is itself limited in this way need not wait, so I expected the same saving for less latency.

| Layout, arrivals/s | Variant | Writes per op | Server µs per op (cache, store, witness) | Get p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 3 cells, all roles on each of 9 machines, 20,000 | 250 µs | 4.71 | 594 (134, 381, 80) | 9.2 / 26.1 |
| | 1 ms | 3.81 | 394 (90, 234, 70) | 10.6 / 25.1 |
| | slots | 3.58 | 473 (127, 274, 71) | 8.7 / 22.0 |
| 1 cell, one role on each of 9 machines, 20,000 | 250 µs | 2.80 | 234 (60, 135, 38) | 11.8 / 33.3 |
| | 1 ms | 1.90 | 185 (48, 109, 27) | 13.3 / 31.2 |
| | slots | 1.61 | 215 (55, 123, 37) | 12.7 / 30.0 |
| the same, 60,000 | 250 µs | 1.12 | 101 (29, 58, 14) | 19.5 / 50.7 |
| | 1 ms | 0.95 | 83 (25, 48, 10) | 15.6 / 43.0 |
| | slots | 0.79 | 110 (29, 68, 13) | 14.1 / 42.5 |
| 1 cell on 6 machines, 40,000, 170 clients | 250 µs | 2.43 | 143 (51, 76, 16) | 12.4 / 38.9 |
| | 1 ms | 1.97 | 121 (46, 66, 10) | 13.8 / 28.9 |
| | 2 ms | 1.58 | 126 (42, 76, 8) | 18.9 / 42.0 |

**The guess that socket writes decide the cost was only partly right.** Slots save the most writes but
less CPU than pacing: a wake-up costs as much as a write here, and slots leave all wake-ups in place.

Alternating runs of the first layout at 60,000 arrivals/s, with compactions running:

| Interval | Cache and witness µs per op | Generator µs per op | Get p99, ms |
| --- | --- | --- | --- |
| 250 µs | 80, 78, 80 | 54, 57, 54 | 55, 78, 54 |
| follows the round trip (1 ms) | 66, 64, 69, 66 | 37, 37, 37, 37 | 77, 73, 71, 43 |

At 120,000 the two were equal, at 126 µs: a saturated loop batches by itself.

## Choice
The interval follows the mean round trip to the peers that the loop writes to, between 250 µs and 1 ms.
The kernel's minimum from the handshake is used, which queueing does not inflate, so loopback stays at
250 µs. It saves about 16% of cache and witness CPU and a third of the client's. It adds about 1.5 ms
to the median at low load, and its effect on the p99 is within the noise. The slot variant was a
throwaway patch and is not in the history.

## Tried without a result
- Servers at `nice 10`, to favour the tunnel: get p99 21.5 against 25.1 ms at 20,000, in single runs.
- CUBIC instead of BBR: get p50 21.8 against 23.3 ms, in single runs.
- A trace of a cache showed iterations of 11 to 16 ms. Its thread also waited for a CPU a fifth of the
  time although the machine was half idle. First touches of huge pages may explain the long
  iterations; this was not tested.
