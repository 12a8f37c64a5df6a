# The event loop and the cost of the client edge

## Problem
The budget is 20 µs of server CPU per operation for all roles, and one unbatched TLS request on
Go's `net` package was reported to cost 14.5 µs by itself. The plan was an own epoll loop with the
fewest possible system calls, plus pacing to remove wake-ups.

## Method
`BenchmarkEcho` in `internal/clientcore`: 256 clients, 512 TLS connections, Poisson arrivals, four
server loops in a separate process, a 120-byte reply. CPU is the whole server process (`getrusage`).
Runs last 1.5 s, on a 32-vCPU EPYC Firecracker guest **shared with other jobs** (load average 7 to
31), so differences under 10% are uncertain and tail latencies are not reliable. No `net`-based
server was measured in this setup, so the gain of the own loop over `net` is not known.

## Where the time goes
An unbatched request costs 17 to 24 µs at 100,000 requests/s, far more than I expected. A `perf`
profile with pacing on:

| Part | Share |
| --- | --- |
| `sendto`, which on loopback includes the receiver's TCP processing | 45% |
| `recvfrom` | 9% |
| `nanosleep` (pacing) and `epoll_pwait2` | 14% |
| `crypto/tls` | 14% |
| Decoding, handler and encoding | 5% |
| sysmon, scheduler and garbage collector | 7% |

There are exactly 2 TCP segments per request, so no bare acknowledgements are left to remove. The
profile is flat, and functions that only load one field (`tls.Conn.handshakeContext`, 1.1%) rank
high, which points to cache and TLB misses on cold per-connection state. At 20,000 requests/s,
where nearly each request wakes a thread, a request costs 51 to 53 µs.

## Pacing
Server µs per request in three alternating rounds, without client batching:

| Requests/s | Unpaced | Paced at 250 µs |
| --- | --- | --- |
| 100,000 | 17.2, 21.0, 21.8 | 18.6, 19.6, 21.3 |
| 300,000 | 12.3, 12.7, 13.1 | 12.5, 12.9, 13.0 |

**The guess that pacing would be a large gain was wrong for this benchmark.** The share of sleeping
and polling falls from 20% to 14% in the profile, but the total is within the noise, and the median
latency rises by 0.22 ms. The generators are paced too, so arrivals already come in bursts, and each
connection still has its own read and write. An interval of 500 µs, with client batching at 300,000
requests/s, gave 8.9, 10.6, 11.7 against 9.9, 11.5, 12.3, for 0.2 to 0.4 ms more.

Pacing stays on because its main purpose is elsewhere: a cache sends one check and one fill message
per peer and iteration, so fewer iterations mean fewer messages between nodes. This benchmark cannot
show that effect, and it is **not yet confirmed**: a comparison on a whole cluster (`main.json`,
100,000 operations/s, pacing off, 250 µs and 500 µs) ran at a load average near 90, where queueing
decided the batch sizes. It needs repeating on a quiet machine, with `LoopConfig.PacingInterval`.

A rate threshold alone would pace a sequential caller, whose rate is high. So pacing needs an
iteration with 3 events to start, and ends when paced iterations average fewer than 3.

## Pacing only the intake
The pacing above delayed every event, so a get that missed waited for a cache's interval two or three
times, and the interval could not grow. On a whole cluster at 100,000 arrivals/s each of six cache loops ran
2,400 iterations per second, with up to five messages to stores and witnesses in each. That was more than
half of all socket writes.

Now inbound connections have an epoll instance of their own, and only that one is paced. A request waits
once, so the interval can be 1.5 ms. It also batches the client edge for nothing: requests that arrive on
one connection within an interval share a read and a reply. An integral controller keeps the loop a third
busy. That replaced the probe for independent events, because a sequential caller never makes a loop that busy.
Requests to peers are written before replies to clients, so that both proceed at once.

The gain is in [main-job-speed.md](main-job-speed.md). It was smaller than I expected: messages between nodes
fell to a quarter, and a cache's CPU only from 45 to 42 µs per operation, because the edge is most of it.

**A polling generator.** Over loopback, a send that wakes its receiver pays for an interrupt to a halted virtual CPU.
A remote client would not cost the server that. The generator's loops were never paced, and ran 9,500 iterations per
second each. While busy they now sleep until their next timer, for 150 µs at most, which counts as latency.

**UDP for the edge** was measured with a C program, and [built later](datagrams.md). With 85 connections that are each visited every
1.6 ms, receiving and sending cost 6.4 and 12.7 µs over TCP, and 1.5 and 8.1 µs with `recvmmsg` and `sendmmsg`. With
a record layer of its own that could save about 14 of the 26 µs per pair, or a fifth of all CPU. It needs encryption,
replay protection and loss recovery outside TLS.

## The Go runtime
A goroutine that never yields is treated as overdue after 10 ms. From then on sysmon takes its
processor in every blocking system call, which also resets sysmon's own sleep to 20 µs.

| Variant, server µs per request | 100,000/s | 300,000/s |
| --- | --- | --- |
| Locked to a thread (first version) | 22.9, 22.5 | 11.4, 11.5, 11.8 |
| Not locked | 22.5, 22.8 | |
| **Not locked, yields every 5 to 8 ms** | 21.4, 21.4 | 11.2, 11.1, 10.7 |
| Locked, pacing sleep as a raw system call | 21.6, 21.2 | |
| Not locked, yields, raw sleep | | 11.3, 11.4, 11.1 |

Yielding gains about 5%. The raw sleep gains the same but keeps a processor from the workers, and
the two do not add up. Yielding while idle is harmful, so only a paced loop yields:

| CPU of an idle loop with one timer every | 5 ms | 20 ms | 50 ms |
| --- | --- | --- | --- |
| Blocks in epoll, no yield | 3.2% | 1.4% | 0.7% |
| Yields when idle too | 3.1% | 10.8% | 4.3% |
| Parks in Go's network poller, locked | 6.8% | 2.5% | 1.2% |
| Parks in Go's network poller, not locked | 4.4% | 1.9% | 0.7% |

Each wake-up of an idle loop costs 0.15 to 0.4 ms of process CPU, so idle nodes need few timers.

I first rejected parking on the basis of that table, **which was wrong**: on a real idle store, whose
iterations come in bursts, sysmon took most of the CPU. Stores of an empty `zephyr dev` cluster,
three stores in each of three alternating runs of 4 s, at a load average near 50:

| A quiet loop | CPU of a store | Thread wake-ups per second |
| --- | --- | --- |
| Blocks in epoll | 2.8% to 7.8%, median 4.1% | 900 to 1,640 |
| **Parks in Go's network poller if the next timer is 4 ms away** | 2.4% to 4.5%, median 3.0% | 450 to 770 |

A prototype that parked for every wait reached 1.8% to 2.5% (against 3.2% to 4.9% in its own runs),
but it makes short timers up to 1 ms late. The target of 2% for an idle store is not met yet.

## No measurable gain
| Change | Server µs per request | Without it |
| --- | --- | --- |
| CUBIC instead of BBR, 100,000/s | 22.9, 22.5 | 22.9, 22.5 |
| Each loop pinned to a CPU, 100,000/s | 21.7, 23.1 | 22.9, 22.5 |
| Huge pages for the Go heap, 300,000/s | 10.1, 9.9, 9.5 | 11.3, 10.2, 9.5 |

io_uring was not tried: system call entry and descriptor lookup, which it would save, are about 3%
of the profile. What does lower the cost is more requests per write; see
[client-batching.md](client-batching.md).

## Injected partitions
Dropping whole frames would be simplest, but it would lose messages from the middle of a live
connection, which TCP never does and which the delta protocols do not tolerate. A blocked direction
instead stops reading or writing the socket, and delays the close, until the partition ends.
