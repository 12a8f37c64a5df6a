# Where threads run

## Problem
With eight processes on 12 CPUs that were 25% idle, a loop's timed wait ended 1.1 to 1.8 ms late at the p99. A get that
misses waits for four or five such wake-ups, so they set its p99.

## Method
`main.json` with 4 million keys, runs of 6 to 9 s, one run per row, on a shared 32-core EPYC guest. A temporary
patch recorded how late each wait ended. Threads were pinned from outside. These runs only chose the design:
[main-job-speed.md](main-job-speed.md) has the alternating runs.

## Layouts, at 130,000 arrivals/s

| Cache loops | Store loops | Witnesses | Other threads | Cache's lateness p99, ms | Get p99 of `cold`, ms |
| --- | --- | --- | --- | --- | --- |
| 8, unpinned | unpinned | unpinned | anywhere | 2.5 | 12.8 |
| 6 on CPUs 0-5 | 6-8 | 9-11 | 6-11 | 0.16 | 7.6 |
| 8 on CPUs 0-7 | 8-11 | 8-11 | 8-11 | 0.8 | 43 |
| **8 on CPUs 0-7** | **8-10** | **11** | **anywhere** | 0.6 | 7.0 |

The kernel often queued one loop behind another while a CPU was idle. Short time slices and priority without pinning
changed nothing (lateness 1.8 against 1.6 ms), because they give one loop no advantage over another. Pinning whole processes had not
helped earlier for the same reason.

**Wrong guess:** that pinning would save CPU by keeping caches warm. A cache's cost stayed at 36 to 37 µs per operation. A
pointer chase shows why: 256 KiB that is revisited every 0.85 ms takes 13 ns per load, and 512 KiB every 1.7 ms takes 179 ns,
even on a thread that never sleeps. Something outside the guest evicts the L2 cache within about a millisecond, and the L3 is as slow as memory.

## Priority of the other threads

| Niceness | Get p99 of `cold` at 110,000/s, ms | `lake` LIST p99, ms | Flood of 200,000 writes/s on 6 stores and 18 CPUs |
| --- | --- | --- | --- |
| 0 | 6.4 | 12.7 | nothing shed |
| 3 | | | nothing shed |
| 6 | | | sheds for 6 to 12 s, in two runs of three |
| 8 | 4.7 | 13.7 | |
| 19 | 5.4 | 24.8 | |

A worker that lands behind a busy loop is not moved to an idle CPU soon enough, so low priority starves the writes. The choice is 4. A
local cluster pins only with at least 4 CPUs per store, which leaves that flood unpinned.

## Flushes and compactions
In a run of 100 s at 120,000 arrivals/s the get p99 of a second followed the cores in use: 3 ms at 7.5 cores, 6 ms at 8.8 and 11 ms at 10. The
difference was flushes and compactions. Every CPU has a loop, and a loop that has used its share waits for the other thread's whole slice. Busy
processes at niceness 4 stood in for them, for 3 s each, where the p99 was otherwise about 4.3 ms:

| Background threads | Get p99 of each second, ms |
| --- | --- |
| 2, plain | 6.3, 6.5, 9.2 |
| 2, with 300 µs slices | 5.8, 5.4, 5.2 |
| **2, `sched_yield` every 200 µs** | 4.3, 4.3, 5.1 |
| 3, sleeping 150 µs in every 350 | 6.0, 5.7, 5.3 |
| 2, `SCHED_IDLE` | 6.0, 13.7, 5.8 |

So flushes, compactions and index builds yield between blocks, unless they are behind. That costs nothing on an idle CPU.
[write-path.md](write-path.md) also spreads them over time.

## The Go runtime
A pinned loop waits in a raw system call and so keeps its processor. Before, the runtime took it away in each wait, and its monitor
thread used 1.7% of the 12 CPUs; after, 0.7%. The process gets one more processor per pinned loop.

## Fewer cache loops
Each cache loop sends its own checks, fetches and writes to every peer in every interval. Once [datagrams](datagrams.md) had made
the edge cheaper, six loops were enough, and two CPUs stayed free for workers. Alternating runs on a machine of their own, with 4 million keys, for 12 + 15 s:

| Arrivals/s | Layout | Server µs per op | Get p99, ms |
| --- | --- | --- | --- |
| 360,000 | 8 cache loops | 26.6, 27.0, 27.2 | 7.7, 7.6, 6.7 |
| 360,000 | **6 cache loops** | 25.6, 25.3, 23.9 | 7.4, 6.4, 4.6 |
| 400,000 | **6 cache loops, the witnesses on one CPU** | 24.3, 24.0, 22.6 | 25, 7.9, 5.3 |
| 400,000 | 6 cache loops, each witness on its own CPU | 24.3, 23.8, 22.9 | 10, 6.5, 5.1 |

In the last two rows the p99 follows the time that the guest waited for the host's CPUs: 128, 7 and 1.4 s, and 34, 1.4 and 0.5 s.

## Stricter priority gains nothing near saturation
The runtime preempts a pinned loop about 50 times per second. A trace showed a median pause of 160 to 230 µs and a p90 of 0.7 to 1.2 ms, or
2 to 3% of the loop's time. I expected that to set the tail. One run with 8 cache loops, 20 million keys and 360,000 arrivals/s changed a
setting every second, so that each had 15 s under the same conditions:

| Setting | Get p99 of `cold`: quartiles of the seconds, ms | Median write p99 of `logs`, ms |
| --- | --- | --- |
| Unchanged | 5.6, 6.5, 7.4 | 21 |
| Never preempted, by writing to the runtime's own counter (an upper bound, not a usable fix) | 5.5, 6.8, 7.0 | 21 |
| The loop yields just before it would wait | 5.5, 6.4, 8.3 | 20 |
| Loops in `SCHED_FIFO` | 4.9, 8.7, 17 | 70 |
| Other threads at niceness 10 | 5.2, 9.0, 17 | 42 |
| Other threads with 200 µs slices | 5.9, 7.0, 7.3 | 20 |
| Other threads only on the caches' CPUs | 9.3, 12, 15 | 26 |
| Niceness 10, short slices and never preempted | 5.0, 6.1, 6.4 | 25 |

A backlog can carry into the next second, which blurs the rows. But with 10.6 of 12 cores in use, what the loops gain the workers lose. Only less work helps.

## Left
The first touch of memory that the host has not backed stalls a CPU in the kernel for milliseconds, whatever the priority. During a
flush that was 3.5% of all CPU time, for page cache and the entry table, and the get p99 doubled for several seconds.

## Without a flag
No deployment set `--loop-cpus`, so it is gone. A node cannot know whether it owns its CPUs, and stores that each pinned their loop would choose the
same one. A cache with one loop per CPU has no such choice, so it pins by default. A local cluster gives each node its own CPUs.

`main.json` at 500,000 arrivals/s on 12 cores, with the Pebble engine and 2 million keys. A script changed the layout every second, 4 s each.
The order was fixed, so flushes favour the upper rows:

| Layout | Get p99 of the median second, ms |
| --- | --- |
| `--loop-cpus`: every loop pinned, workers anywhere | 4.8 |
| Nothing pinned or prioritized | 8.1 |
| Caches pinned, stores and witnesses share the other 6 CPUs | 6.4 |
| **Caches pinned, each store and one witness on 2 CPUs** | 5.6 |
| The same with unpinned caches | 11.1 |

The loops of stores and witnesses first kept a locked thread and their priority. The runtime preempts such a loop every 10 ms and hands it back
through a thread of low priority, which waits behind merges. With unlocked loops, equal priorities and 9 processors, the p99 of a check was 1.6 ms against 2.5 and
3.4, in single runs at 260,000 arrivals/s on a busy machine. Two runs that alternated the variants gave a get p99 of 7.2 against 6.7 ms, and on a starved host 37 against 82. That is
weak evidence, but it is also the simpler design. A store gets at least 8 processors by reasoning alone: no run separated that gain from the noise.

Unlocking a pinned loop just to yield gained nothing, because about a fifth of the yields moved it to another thread.

**What sets the tail.** At 330,000 arrivals/s on 9 cores, a get spent 0.5 ms in the cache at the median and 2.9 ms at the p99. Checks had a p99 of 1.4 ms and fetches of 3.3 to 4.2,
although 99.9% of a store's iterations took under 0.8 ms. So the store's loop was waiting for a CPU. In the first half minute the first touch of huge pages took 0.7 cores, in
a kernel without preemption, which makes short runs pessimistic.

With the base-and-delta engine and 4 million keys, 12 cores saturated at 535,000 to 600,000 operations/s. The caches used 5.9 cores, of which 38% were socket calls. The stores
used 4.9: 2.2 in the loops, 1.4 for scans and 1.2 for flushes and merges. **No run of that build met the latency limits,** and the one below saturation had a starved host.

## Priorities within a store
A trace of the scheduler confirmed that a store's loop and its witness wait behind workers. These variants were switched within one run, by the
[method of the fourth round](main-job-speed.md#fourth-round-the-tail-follows-the-cpu-after-all). Each cell is the median get p99 of the 100 ms windows, in ms, without → with the variant.

| Variant | Runs |
| --- | --- |
| Slices of 200 µs for stores and 100 µs for witnesses | 7.1 → 8.1 |
| The same, and stores at niceness 8 | 7.1 → 9.9 |
| Slices of 300 µs for witnesses only | 5.9 → 5.4; 4.9 → 5.2 |
| A cache's other threads preempt its loops, so that the runtime hands a loop back sooner | 6.8 → 7.1; 5.9 → 6.3 |
| Workers locked to threads of niceness 4 to 12, on a busy host | 17 → over 25 |
| Followers apply every 4 ms instead of 20, in shorter jobs | 5.9 → 5.5; 4.9 → 4.9 |
| A cache sends its replies before it reads its clients | 5.9 → 6.0; 4.8 → 4.6 |
| Flushes and merges at niceness 10 | 4.8 → 4.6 |
| Flushes and merges in `SCHED_BATCH` with long slices | 4.8 → 5.2 |
| **Flushes and merges in `SCHED_IDLE`** | 17 → 12; 5.9 → 5.0; 4.8 → 4.2 |

Only the last row gained in each of several runs, and it was not kept. An unprivileged thread cannot leave that class again, and on a saturated CPU it gets 0.3% of the time. A collection,
or a loop that needs the engine's mutex, could then wait for it longer than the peers' timeout. That risk was reasoned and not measured.

Short sleeps instead of yields might gain the same safely. Their one run met a host that took up to four cores, and showed only that they cost the stores 0.1 to 0.3 cores.

## One CPU each for the store's loop and the witness
Both could use both CPUs that a machine's cache leaves, and the kernel often queued them on one. Now the store's loop stays off the process's last CPU, and the manual tells operators to confine the witness to it. Workers use both.
[Within one run](time-budget.md#each-change), the store's iterations took 46% of the time instead of 57%, which includes their waits for the CPU, and the get p99 of the median second fell from 5.1 to 4.5 ms. It had been the best variant in two earlier runs too.

**Not built:** a witness that chooses the last CPU by itself. Several on one machine would all choose the same.
