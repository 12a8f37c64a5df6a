# The cost of the public Go client, and its collapse under large calls

All figures are from a shared 32-core machine, on which runs of one binary differ by 20%.

## The collapse
One client with 2,000 goroutines put 12,700 objects of 8 KiB per second, with `return_previous`. With 20,000 it put 1,770.

I expected attempts that time out in the send buffer. The errors showed something else: in 5 s there was one timeout, and 1.9 million refusals
by the client itself, because more than 16 MiB were unsent. A refused caller calls again at once. The loop then spent its iterations on
refusals and competed with thousands of runnable goroutines, and it writes and reads a socket only once per iteration. The client took 2,240 µs per
successful put. Pages had a milder form, in which the cache's budget refused.

So the client now queues what exceeds a window for each cell (`clientcore/window.go`). A waiting caller takes no CPU.

| Calls per second | Before | After |
| --- | --- | --- |
| Large puts, 2,000 callers | 12,700 | 12,800; 12,100, and later 7,500 |
| Large puts, 20,000 callers | 1,770 | 7,800; 6,000, and later 8,200 |
| Small pages, 200 callers | 40,700 | 39,900 |
| Small pages, 20,000 callers | 21,900 | 51,300 |

The four figures after the semicolons are consecutive phases on one cluster. After the first few seconds the stores throttle the writes and refuse some, with
any number of callers. Large gets did not collapse (113,600 and 109,100), and have no window.

- A window for each connection would have to move its queue in a failover. One for the whole client would let a dead cell stop the others.
- Only first attempts count. Otherwise the writes to one unavailable range would hold the window until their deadlines.
- A queue in the order of arrival sends only calls that are about to expire, once it is longer than their timeout. So a call fails after half of it.

## CPU
| Change | Gain |
| --- | --- |
| Calls and their channels are pooled, callers share no channel for `Close`, and the core reuses its gets | Small gets from 1,024 callers: 10.6 to 6.2 µs. Nothing for `main.json` in an open loop: 44.5 and 42.8. |
| The loop runs once per tick while calls are frequent and slow (`transport/ticker.go`) | `main.json` with 16 clients and the generator: from about 43 µs at 150,000 per second to 25 at 250,000. The rates differ, so this overstates it. |
| An object is decoded in place, in one buffer | Not measured alone. Before, an operation of `main.json` allocated 7 KB, mostly for listed objects. |

All together, in alternating runs at 250,000 per second on 10 cores: 28.9 and 29.3 µs before, with a get p50 of 21 ms because the generator was saturated, and
24.5 after, with 2.7 ms. A second run took 30.2: it started with a backlog on a fresh heap (see [benchmark-generator.md](benchmark-generator.md)), and a backlog costs
more, because each waiting call is a goroutine with a cold stack. The remainder is flat. Each call switches goroutines four times, `context.WithTimeout` is 4%,
and pages are a quarter, with a map for each object.

With a touched heap, at 300,000 per second on 10 cores, one run took 24.9 µs, with a send delay p99 of 7.7 ms. A second, on a busier machine, fell behind and took 42.8.

How the loop sleeps during a tick, at 250,000 per second:

| Sleep | µs per operation | Send delay p99 |
| --- | --- | --- |
| `nanosleep`, which keeps the processor from the callers that the loop has woken | 28.1 | 32 ms |
| `Gosched`, then `nanosleep` | 34.0 | 442 ms |
| A `timerfd` in Go's poller, which is precise | 33.7, 34.4, 36.5 | 9 to 20 ms |
| `time.Sleep`, which lasts 1 ms in an idle process. Chosen. | 25.0, 25.3, 27.2, 29.4 | 4 to 12 ms |

Ticks whenever 16 calls were outstanding halved the throughput of 64 sequential callers, whose calls take 0.5 ms. Hence the condition on the latency.

## 16 clients on the main job

`main.json` with 1 million keys, on a 32-CPU guest: 12 CPUs for the servers, and 20 for one process with the generator and 16 clients. Each row is one run of 4 or 6 s.

| Arrivals/s | Generator loops | Goodput | Shed | µs per operation | Get p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 340,000 | 8 | 346,400 | 0 | 33.6 | 2.5 / 12 |
| 340,000 | 8 | 346,200 | 0 | 33.9 | 2.5 / 11 |
| 340,000 | 5 | 346,100 | 0 | 34.3 | 2.7 / 16 |
| 450,000, an earlier build | 15 | 410,000 | 185,739 | 35.9 | 10 / 109 |
| 450,000, with the profiler | 8 | 469,100 | 3,626 | 32.3 | 5.1 / 133 |
| 530,000 | 8 | 495,100 | 114,015 | 32.8 | 8.4 / 381 |
| 450,000 through the asynchronous core | 15 | 458,500 | 0 | 16.6 | 1.8 / 5.2 |

On 6 CPUs of another machine, the same process took 20 to 27 µs at 150,000 to 200,000 per second. In the profile, the client's calls, its loops and their share of the scheduler
are about 45%, or 15 µs. Decoding pages is the largest part, with 11%. The rest is the generator, the checker and the adapter, which encodes each object again.

At 340,000 the p99 of single seconds is either under 5 ms or near 20. The process allocates 5 KB per operation, and a collection every 2 s takes 15 to 20 ms, which probably explains that.
The client's largest allocations are the map and the buffer of each object, which its API requires.

Nothing was changed, because none of these helped clearly:

- No batching delay while the loop ticks. The p50 stayed at 7.2 ms on 6 CPUs. On 20 it fell from 10 to 6.5 ms, in a single pair of overloaded runs.
- No ticks in the generator's loops: 1.5 to 3 µs more. No ticks in the clients either: twice the p50.
- No tick while a timer is due. I suspected the generator's limit on arrivals per iteration, which is never reached.

## A profile without the generator

Two clients on two CPUs of a Xeon ran `main.json` at 40,000 per second, and the whole process took 26.2 µs per operation. The client's share of the profile was 13.4: 6.7 in the core and its
system calls, 3.2 for pages, 2.8 in the calls' own goroutines, and about 0.7 in the scheduler. The core's profile is flat, and mostly cache misses.

| Change | Gain by itself |
| --- | --- |
| A page is decoded in one pass, without the public message in between, and a varint field has a fast path | `BenchmarkDecodePage`, three alternating runs: 1,000 objects took 822, 808 and 838 µs, and take 772, 797 and 744. Ten took 9.3 to 10.6, and take 8.7 to 9.0. Thirty of 8 KB took 108 to 115, and take 104 to 109. |
| The message of "not found" skips `strconv.Quote` for plain keys | 0.3% of that profile. |

**Wrong guess:** that the second copy of a page was a large part. An object needs a buffer, a map and the map's group, and those three allocations with their collection are about half of its cost. Only an
API without a map per object would remove them. `SummaryOnly` avoids the map today.

Not built: the caller's `select` on its context is 0.8 µs. Without it the loop would have to poll the contexts, and a cancellation would return milliseconds late.

With 16 clients and the generator on 20 EPYC CPUs at 340,000 per second, the whole process took 34.2, 31.7 and 35.2 µs per operation before these changes, and 33.6, 32.3 and 31.4 after. That is within the noise, so the target of 12 µs for the client is missed.

## A benchmark of the client alone

`benchmarks/clientcpu` has goroutines that sleep for random times and then call a client, with the mix and the mean page of `main.json`. It subtracts a run in which they only wake up. A closed loop was tried first,
but its rate followed the disk's latency. In µs per call, on a Xeon:

| Calls per second and client | 2,500 | 20,000 | 40,000 or 50,000 |
| --- | --- | --- | --- |
| One client on one CPU, beside busy neighbours | 61.6 | 13.0, 13.2, 14.4 | 11.5 |
| Four clients on 8 CPUs | 87.6, 82.5, 81.4 | 27.4, 27.2, 27.2 | 17.4, 17.6, 18.0 |

On one CPU at 20,000, the loop takes 7.2, pages 3.4, and the callers' side of gets and puts 2.3. The largest single item is the map of each object, with 1.2.

With idle CPUs, **the target of 12 µs is missed by far.** The servers then answer within about 1 ms, so the loop does not tick. Waking it and its waits take 4.4 µs instead of 0.3, the scheduler 6.8 instead of 2.2,
and the memory of each call moves between CPUs twice. Ticks at a shorter latency could save about 4 µs by that profile, but a Go timer lasts 1 ms in an idle process, which would double the latency. Nothing was changed.

## Polling below the latency of a tick

On 8 idle CPUs of an EPYC of family 26, at 20,000 calls per second and client, a call took 2.9 µs to wake the loop, 2.8 to wake the threads of callers, and 1.5 in `ppoll`.
So a client with frequent calls now uses the [timed polling](wake-ups.md) of the stores, which sleeps precisely. It does so only while the peaks of its outstanding calls differ from
window to window, because a fixed number of callers would lose throughput. That test also leaves out some windows of independent calls.

| µs per call, four clients, at | 10,000/s | 20,000/s | 50,000/s |
| --- | --- | --- | --- |
| No polling | 51, 45 | 26, 29, 27 | 15.9, 16.9, 17.0 |
| Every 0.25 ms, always | | 16.6 | 12.6 |
| Every 0.5 ms, always | | 21.8 | 12.6 |
| **Every 0.25 ms, for independent calls** | 41, 38 | 21.7, 18.9 | 15.3, 13.4 |
| One client on one CPU, without and with it | | 19.7 and 19.1 | 10.3 and 10.0 |

In closed loops of 1 s on one client, 8 callers had 10,700 gets per second either way, and 128 had 105,000 to 157,000 without it and 141,000 to 186,000 with it.
512 callers had 187,000 to 420,000 and 202,000 to 305,000 in four pairs, of which polling lost three. The machine's other CPUs were busy, so a loss there is neither shown nor ruled out.
The added latency was not measured. By construction it is up to 0.3 ms in each direction.

**What stands in the way** of 12 µs with idle CPUs: each poll still wakes a thread for the callers, and a call's memory moves between CPUs twice. On one CPU, which has neither, the busiest client meets the target.
