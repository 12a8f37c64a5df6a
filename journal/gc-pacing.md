# Garbage collection pacing

## Problem
The large tables are off the Go heap. With `GOGC=100` a process collects whenever it has allocated as much as its live heap, so a small heap means frequent cycles on the threads that serve requests. A witness has a live heap of 2 MB.

## Options
- `GOMEMLIMIT` with `GOGC=off` needs a limit for the Go heap alone, and collects continuously once the live heap nears it. Not built.
- A ballast allocation gives a floor, but falsifies heap metrics and profiles. Not built.
- Set `GOGC` after each cycle so that the headroom is at least 1/16 of `--memory`, up to 256 MiB. Built, in `internal/node/gc.go`. Setting `GOGC` in the environment turns it off.

## Measured
`zephyr bench --local --workload workloads/main.json --key-scale 0.05 --rate 100000 --server-cpus 0-11`, 13 to 14 s of load, variants alternated, cycles counted with `GODEBUG=gctrace=1`. Other jobs kept the 32-core machine at a load average of 67 to 117, so only the cycle counts are reliable.

| headroom | cycles: store, cache, witness | server µs per operation, by round | worst class's get p99 in ms, by round |
| --- | --- | --- | --- |
| none (`GOGC=100`) | 28 to 33, 59 to 65, 60 to 71 | 55, 53, 73, 77, 80, 75 | 211, 926, 266, 135, 64, 127 |
| up to 32 MiB | 26 to 29, 40 to 43, 3 to 4 | -, -, -, 86, 76, 47 | -, -, -, 59, 94, 918 |
| up to 256 MiB | 9 to 10, 7 to 8, 1 | 73, 76, 80, 83, 84, - | 227, 102, 135, 62, 78, - |

Two guesses were wrong:
- The live heap was expected to be a few megabytes everywhere. Under this load a store has about 130 MB, in which deduplication records and recent writes are the largest parts, and a cache 85 to 110 MB.
- Fewer cycles were expected to save CPU. In all five paired rounds the 256 MiB variant used more CPU per operation. The cause is not established. The runs with the longest stalls used the least CPU, probably because a stall makes batches larger, and a larger heap also touches more fresh pages.

## Choice
An eighth of the node's memory, up to 1 GiB. At 256 MiB a cache still collected every 1.7 s, with pauses of 3 to 13 ms. Headroom cuts cycles 3 to 60 times, and tail latency is what limits the score. A gain in CPU or latency has not been shown. Repeat the comparison on an idle machine, and remove the pacing if it gains nothing there.

## Collections of a loaded store
A trace of the main job at 590,000 arrivals/s showed two things.

- **The runtime forces a cycle every two minutes,** and stores that start together get it together. Two such cycles and two that the trace forced in the third store, all within 1.1 s, left a backlog of 4.6 s and 1.6 million gets over 5 ms. A single cycle left about 40,000.
- **A backlog makes garbage:** 80 to 216 MB/s per store instead of about 12, so a store then collected every 8 s, for 100 to 300 ms. Over half of it was buffers of pages and replies, which a pool of 64 had dropped.

| Change | Gain by itself |
| --- | --- |
| While a cache's loop has reserved its CPU, `GOGC` is off, and the process starts each cycle at a random 84 to 93% of its garbage limit | The three stores collected 1 to 17 s apart, twice each in 300 s |
| That cycle may use the reserved CPUs | See below |
| The pool keeps 512 buffers, within the same bytes | Not timed alone |
| A connection keeps its small buffer while it borrows a pooled one | Not timed alone. Growing those buffers was 23% of the garbage in a profile of 20 s that began with a backlog |
| The memory limit is set only when it changes, because the call stops the world | Not timed alone |

With a cycle forced in one of the stores every 2 s, ten of each kind in turns gave this median / 80th percentile:

| The cycle's CPUs | Duration, ms | Longest iteration of a cache's loop, ms | Of the store's loop | Gets over 5 ms, thousands | Writes and LISTs over 20 ms, thousands |
| --- | --- | --- | --- | --- | --- |
| The two shared ones | 113 / 193 | 11 / 15 | 20 / 31 | 46 / 195 | 31 / 64 |
| **All four** | 63 / 82 | 22 / 33 | 8 / 12 | 51 / 65 | 24 / 36 |

The typical cycle gains nothing, and the bad ones shrink. The write barriers slow every loop for as long as the marking lasts, so its duration matters more than the CPU that it takes from them.
[Fewer processors and a timer](beyond-memory.md#a-gentler-collection-not-kept) were tried again. With a synthetic heap they lengthened the cycle from 29 to 45 ms, and a job's wait from 3 to 12.

**What remains.** With 1,400 MiB for all nodes a store collects every 11 s, so the random share separates the stores by only about a second. In a run of 50 s at 120,000 arrivals/s, two occasions on which all three collected within a second
had three quarters of the slow gets, and backlogs of about 1 s. A single cycle left 2,000 slow gets instead of 40,000. Stores that take turns would avoid that.

## Less garbage per operation
At 590,000 arrivals/s each store of 672658b9 collected about every two minutes, so twice in a run of 300 s. Heap profiles showed what it allocates.
The figures are for all three stores over 22 s, at 110,000 arrivals/s with a million keys, from second 52 of the load, in two alternating runs of each build. They leave out HTTP handlers and the one-time growth of the page cache and of a table writer's buffer.

| Change | MB saved by itself | Kept |
| --- | --- | --- |
| A cache pools the operations of pages, and wraps no LIST in a message to find its account | 30 | yes |
| A recycled put or delete keeps the memory of its `first_sent_at` | 26 | yes |
| The decoder recycles LIST requests | 11 | yes |
| The shards of the deduplication index keep their memory in chunks of 64 KiB when they grow (a333aebe) | 0 | no |
| **In all** | From 237 and 255 to 175 and 178 | |

The savings are those of each change's allocation sites in the same runs. 672658b9 allocated 242 and 253 MB, so the bug fixes between it and these changes added nothing.
Server CPU per operation was 18.2 and 19.4 µs with 672658b9, 17.8 and 19.6 before these changes, and 17.6 and 20.0 with them. On that busy machine a difference of under 10% would not show.

[At the full size](time-budget.md#the-scored-runs), e7194f98 allocated about 9 MB/s per store, and two collections of one store were 204 to 212 s apart. So a quiet run of 300 s has one collection per store. Marking still takes 27 to 47 ms, with a live heap of 230 to 295 MB.

**The chunks were a wrong guess.** The index was a tenth of the first profiles, but those covered the 35 s in which it grows to its final size. Afterwards it allocates under 2 MB either way. During the growth it allocated 54 MB with chunks and 50 without, because a shard was smaller than a chunk at that rate.
At the full rate they would save an estimated 70 MB once, for another indirection in each write. e7194f98 has them, and a later commit reverts them.

**Not built:**
- **An even spread of clients over a cache's loops.** Connections are assigned in turn already, and clients with an affinity move to the less loaded loops. Why the busiest loop stays 6 to 9 points above the mean was not measured.
- **Fewer live pointers.** The largest parts of the live heap are byte buffers and tables without pointers, and no site had over an eighth of the objects.
- **The rest of the garbage.** `crypto/tls` allocates 25 of the 175 MB, for each read of a record. The state of a range after each entry, the reply of a page, and the view of a scan take about 10 each. The last two would have to be recycled across threads.
  A run without any collection would need about 5 MB/s.
