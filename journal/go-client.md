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
