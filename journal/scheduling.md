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

## Left
The first touch of memory that the host has not backed stalls a CPU in the kernel for milliseconds, whatever the priority. During a
flush that was 3.5% of all CPU time, for page cache and the entry table, and the get p99 doubled for several seconds.
