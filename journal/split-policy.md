# Splitting by load

## Problem
A prefix can go from idle to 200,000 writes per second, and halving a range once per decision needs
several rounds. But each split invalidates the range's cached entries and makes Raft batches smaller,
and no split spreads ascending keys or one key.

## Choice
A range is hot when `writes/30,000 + reads/60,000 >= 1` per second for two evaluations. The thresholds
are estimates; they were not tuned on a cluster. The leader then:

1. groups up to 1,024 samples each of reads and writes into indivisible units, which are single keys
   and ascending streams;
2. isolates the bucket that has most of the load, up to the end of that bucket, so that the next date
   prefix also stays away from other tenants;
3. gives each unit of half the threshold or more its own range, and splits a stream at its newest key;
4. divides the rest into parts of half the threshold, at the shortest separator near each quantile.

## Results
From the simulation in `internal/splitpolicy/tracker_test.go`, which applies each decision at once and
gives every new range an empty tracker:

| Load | Splits |
| --- | --- |
| 200,000 random writes/s under one prefix | One, after 1 s; every part is below 0.8 of the threshold |
| The same with a rollover to the next date | The last one at most 1.6 s after the rollover |
| 100,000 ascending writes/s, reordered by up to 400 ms, with a rollover | One, after 1 s, into 4 ranges |
| Four ascending streams of 35,000 writes/s | One, which separates all four |
| One key at 100,000/s | None if it is alone, and one if other keys have load |

## Failures and limits
- A stream is recognized as a run of early samples followed, in key order, by a run of late ones. At
  first a key of the next tenant could join the late run by chance. It became the tail split key, and
  the flood needed three splits. Samples outside the stream's constant prefix are now trimmed.
- Random keys whose prefix rolls over also form an early and a late run. A correlation test tells
  them apart: a step has at most 0.75, and the limit is 0.85.
- A flag cannot record that the tail has been split, because the tail moves to another store with an
  empty tracker. The policy infers it from the range's start key. So a stream that starts in a large
  range whose start key has the same form gets no tail split, and that range is slow to move.
- A rollover in the middle of the sampled second spends half of the parts on the old prefix. Some
  parts then split again a second later.

## As few ranges as spread the load
With the fixed threshold, the preload of `main.json` at 450,000 writes per second left about 150 ranges on 3 stores:
37 load splits followed its four streams through the buckets. Under the later load a Raft entry held 1 or 2 writes.

| option | outcome |
| --- | --- |
| Merge the ranges afterwards | Not built. They are never cold, and each merge invalidates cached entries under load. |
| A budget of ranges per store | Not built. A cell with much data exceeds any budget, and its floods must still split. |
| Hot only at twice the cluster's load per store, with parts of one store's share | Chosen. A smaller range fits on one store, so a transfer or move does what the split would. |

The controller sends the total with each heartbeat response. It lags by a second or two, so the leader takes its
own range's load as a lower bound, and a flood in a quiet cell still splits into one part per store. With it came a size
limit of 1 GiB instead of 512 MiB, and splits for balance that wait for steady load and cut at its sampled median.
These were measured only together: at `--key-scale 0.35` with the limit scaled alike, the preload left 7 ranges. The first 10 s
at 100,000 operations per second added 4, and the next 25 s had no split and no transfer.

With one part per store, unequal parts matter. The shortest separator cut hexadecimal keys at 3, 6, 8, b and d, a ratio
of 3 to 2. Within one directory the cut is now at the quantile.

## On real processes
`zephyr bench --local`, one run per row, with the servers on 16 to 21 cores of a 32-core guest whose
other cores and whose disk were busy. [docs/performance.md](../docs/performance.md) has the current figures.
The policy itself needed no change: the random flood split within 2 s.

- The preload of `hot-prefix-random.json` can be hot enough to split the flood's prefix beforehand, and
  then the run shows nothing about splitting. `hot-prefix-rollover.json` preloads 1,000 keys.
- The first run gave the generator 6 cores for 256 clients. It fell 1 s behind, and all latencies were its own.
- The other tenants' p99 rose 10 to 20 times. The first guess was that they queue behind the flood
  in its leader. That was wrong: in the ascending run that leader served 0.4% of their store reads, and
  their gets were as slow as their writes. `/proc/PID/task/*/schedstat` showed the cause. Each cache
  ran for 2.5 cores and waited for a CPU for 1.7 to 2.5 more, and the stores likewise. The 30,000
  operations per second before the flood already take 10 to 12 cores. Running flushes and compactions at
  a lower priority might help, and was not tried.

## Ascending keys
One Raft group carries the whole stream, so the question was whether it needs striping by key hash.

| version | writes shed | evidence |
| --- | --- | --- |
| Apply tasks of 256 KiB | 340,000 of 3.0 million, and 100,000 and 96,000 of 2.4 million | The leader's loop was 56% busy and its apply worker 50%. A range applies nothing while its finished task waits for the loop, so the two times add up. |
| Tasks of 1 MiB, in a job of their own | 7,400 of 2.0 million | |
| The same, in another run | 158,000 of 3.0 million, all within 3 s | CPU use fell, and lists and writes stalled while gets did not. A replica arrived on a store at the end of it. |
| With the two fixes below | 190,000 of 3.6 million | The same kind of stall, for 2 s, with no move at the time. So the moves were not its cause, or not the only one. |

The leader used 1.4 cores for about 190,000 writes per second, and 1.4 to 1.8 cores for 200,000 in later runs.
One group therefore carries the flood on fewer than 4 cores, and a striped span, which would make every LIST
a merge, was not built. The stalls looked like slow fsyncs, which was a wrong guess; see the next section.

Looking for the stall found two defects in the install of a snapshot. Their gains were not measured
separately, and the shared disk also caused stalls of 270 ms without any flood.

- The SST with the range's own records spanned those of other ranges, which are always in the memtable
  under load. Pebble then flushes and holds back every commit meanwhile. Each record now has its own SST.
- That fix exposed the next: an install cancels overlapping compactions, which Pebble reports as a
  background error. The store took it for a failing disk and delayed each new file by 250 ms.

## The stalls
A throwaway build logged slow fsyncs, slow apply tasks, late ticks and the state of a full write queue, and dumped the
loop's stack when a tick was 150 ms late. The ascending and the rollover flood ran alternately, one run per step, so
each count includes the earlier fixes and other changes to the store. In the stalls that were examined, no fsync took more than 150 ms.

| cause | evidence | fix | writes that failed from 5 s on |
| --- | --- | --- | --- |
| After a move, the leader sent a learner 16 MiB of log in one iteration, and encrypted it into a buffer that grew record by record. | All 5 stacks of two stalls of 430 and 490 ms were in `tlsSession.encrypt`. | 4 MiB in flight, and one allocation. | Rollover: 104,000, then 8,100, and 0 once [stale moves](placement.md#doubling-that-stops) were gone. |
| At the end of a move, the outgoing leader chose the new replica, which had the log but had not applied it. | Nothing was proposed for the 1.2 s of a transfer's timeout. | Prefer a follower with at most 48 unapplied entries. | Ascending: 321,000, then 5,500 with this and the next. |
| The parts of a split were reported with equal loads, so the tail looked like a quarter of itself and was moved. | The tail and two cold parts moved for `write load` right after the split. | Shares from the samples. | |
| The queue held 130 ms of the flood, and a single apply worker drains it slowly. | A garbage collection and one apply task of 79 ms filled it. | Twice the capacity. | Ascending: 0. |

Still open:
- One more run of each flood was worse: 41,000 and 15,000 writes failed from 5 s on, each within one second, and the median write
  took 57 and 64 ms instead of 12 and 15. In between, loops had been given priority over workers, and the store's memory use and the
  generator's polling had changed. These runs had no instrumentation, so the cause is not known. The later binary without
  `--server-cpus`, on 24 shared CPUs, had no failure in one ascending run of 25 s, and a median of 20 ms.
- A new range has no leader until a follower has applied the split. With the followers behind, one tail split shed 67,000 writes
  in the flood's fourth second.
- One store's loop stood still for 429 ms, and no stack was taken in time. The queue absorbed it. Threads were seen waiting
  for the process's lock on its memory mappings in other runs, which is the suspect.
- The generator itself ran up to 380 ms late about 19 s into a flood, in three runs.

## Shedding and the host's load

On an ordinary guest, `b22805c` shed 219,000 writes of the ascending flood, against 17,600 for `c91b3aa` on another machine. Its only change is to the
routes after a split, so it was suspected. The two builds then ran alternately, without the read-back. No run had a violation.

| Build | Host wait, s | Failed writes of 6 million | Others' errors | Others' get p99 in the median second, before → during, ms |
| --- | --- | --- | --- | --- |
| `c91b3aa` | 168 | 750,278 | 215 | 6.4 → 40 |
| `b22805c` | 46 | 2,105 | 0 | 2.2 → 11 |
| `c91b3aa` | 27 | 0 | 0 | 2.0 → 7.7 |
| `b22805c` | 7 | 0 | 0 | 1.8 → 6.0 |
| `c91b3aa` | 3 | 0 | 0 | 2.6 → 7.7 |
| `b22805c` | 2 | 0 | 0 | 3.0 → 7.1 |

The failures follow the host wait, not the build. That fits one apply thread with little headroom, which cannot catch up after it loses its CPU.
