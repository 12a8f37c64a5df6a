# Where the main job's time goes

## Method
```sh
zephyr bench --local --workload workloads/main.json --import --skip-read-back --server-cpus 0-11 \
  --rate 600000 --ramp-up 5s --warmup 22s --duration 150s
```

This is the full size: 20 million keys, 256 clients, and three stores with a cache each. The machine was a 32-core EPYC guest of family 25, which ran nothing else.
Its host took 1.3% of the busy time. An EPYC of family 26 does the same work in about 0.6 of the time, so a figure means little without the family.

A patch gave every call a unique ID. For one call in 64, the generator and each node recorded the time of each stage, and a program joined the records.
The CPU shares are from `perf record -e cpu-clock -g -C 0-11` for 3 s of the warm-up, with each stack classified. The waits for a CPU are from `/proc/PID/task/*/schedstat`.

## The first table
The build was 8da65ff7. It served 611,000 operations per second, refused 205 requests, and **missed the limits** with a get p99 of 40 ms.

### Time and limit
An open loop fixes the duration, so the measure is the CPU time per operation. The 12 cores have 20 µs for each arrival, and the run used 16.1 without polling.

The limit is about **7.5 µs**. It counts only the work that the job itself requires, at its cost in this profile: one datagram out per five operations
and one in per two (2.0), encryption (0.9), lookups of the 58% of gets that miss (1.4), applying each write three times (1.0), flushes and merges (1.1), LIST scans (0.8)
and the log (0.3). It has no wake-up, no check, no decoding and no bookkeeping. The latency limits allow about 70% utilization, so it corresponds to 93,000 operations per second per core.

| µs per operation | Computing | Sending and receiving | Disk | Waking and sleeping | Sum | Waiting for input |
| --- | --- | --- | --- | --- | --- | --- |
| Six cache loops | 5.8 | 2.6 | 0 | 0.1 | 8.5 | 1.3, polling |
| Three store loops | 2.1 | 0.5 | 0 | 0.15 | 2.7 | |
| Workers | 2.4 | 0.3 | 0.25 | 0.4 | 3.3 | |
| Three witnesses | 0.8 | 0.5 | 0 | 0.3 | 1.6 | |
| The six CPUs of the last three rows | | | | | 7.6 | 2.3, idle |

The cache loops' CPUs had no work for 7 to 16% of the time, and the others for 19 to 27%. On average 5.1 threads of the stores and 0.75 of the witnesses were waiting for a CPU.
A cache loop computes 1.4 µs in the engine, 0.6 in the codec, 0.5 in the entry table and 0.4 in the cipher, and the remaining 2.9 have a flat profile.
The generator took 21 µs per operation on its own 20 CPUs.

### Requests
Each cell is the mean in µs of the typical requests, from the 45th to the 55th percentile, and then of the slowest 1%.

| Stage | Get, hit | Get, miss | Write | LIST |
| --- | --- | --- | --- | --- |
| The generator is late | 109 / 1,469 | 107 / 1,215 | 114 / 1,002 | 110 / 1,175 |
| The client holds it for a batch or for credit, and sends it | 566 / 26,503 | 552 / 23,504 | 698 / 38,591 | 287 / 21,241 |
| In the socket, until the cache's iteration starts | 352 / 5,333 | 352 / 4,896 | 311 / 5,441 | 319 / 8,318 |
| Behind the earlier requests of that iteration | 198 / 4,295 | 195 / 4,281 | 223 / 3,846 | 236 / 5,078 |
| Admission, table and engine, until the check or the write leaves | 284 / 25,149 | 284 / 19,058 | 2,829 / 20,008 | 250 / 24,127 |
| The witnesses' check | 719 / 9,778 | 703 / 9,201 | | 747 / 7,986 |
| The store: a write in flight, the commit, or the scan | 1 / 1 | 6 / 1,239 | 6,120 / 137,737 | 1,633 / 69,681 |
| The reply is held | 1,104 / 12,319 | 1,097 / 11,675 | 1,344 / 13,275 | 1,252 / 8,845 |
| It returns to the generator, which then checks it | 215 / 1,513 | 213 / 1,238 | 222 / 1,930 | 206 / 1,700 |
| **p50 / p99, ms** | **3.5 / 42** | **3.5 / 38** | **11.9 / 78** | **5.0 / 66** |

A check took 0.37 ms at the median, 1.1 at the p90 and 2.9 at the p99, and a get waits for the slower of two. Of the slowest 1% of the checks, 55% waited longest for the witness's CPU, and 39% for the cache's own loop.

### Phases
With three nodes, the second is the half, and the third is both the 90% and the last. The times are seconds, to 0.1.

| Phase | Half | 90% and last | Measured by |
| --- | --- | --- | --- |
| Preload, from the start of the process | 9.5 | 9.5 | 99% of the process's allocations |
| Warm-up, with a ramp of 5 s | 7.0 | 7.0 | The first second with 95% of the node's mean rate |
| Run of 150 s | 150.0 | 150.1 | The node's last reply |

The nodes' replies differed by under 3%, so no node was the slow one.

### Why the slowest were slowest
1. **The machines were busy.** 24% of the gets took over 5 ms, and only 3% were scheduled near a collection. With both halves of the CPUs over 75% busy, each flush or merge starts a backlog.
2. **The answer to a backlog multiplies it.** Once checks are late, the [packet budget](packet-budget.md) and the credits make clients and replies wait. Those waits were the longest stage of half of the slowest gets.
3. **The generator collected 33 times in 150 s,** for about 100 ms each. That is 2% of the time, and so more than a p99 allows. Its live heap grew to 2 GB, and each mark takes longer as it grows.
   A store collected six times, for 45 ms each.
4. **Waking a thread on another CPU costs the sender about 15 µs** in these guests. Each check wakes a witness, which was 0.4 of the 1.6 µs that a cache loop spent in `sendmmsg` on the family 26.

At 750,000 arrivals/s the same build served 63,600 per core with 13.6 µs per operation, because batches grow. Its get p50 was 11 ms.

## The second table
This build had [fewer wake-ups](wake-ups.md), [batches that the client forms](client-held-batches.md), a pinned generator with half the garbage, twice the headroom for garbage, and the
engine's and the stores' changes of the same period. The rate was again 600,000, for 45 s with 0.2% steal. With one collection in each store it **missed the limits**, at a get p99 of 5.8 ms.
The same build without the patch met them for 300 s. It used **13.7 µs** per operation without polling, which is 1.8 times the limit.

| µs per operation | Computing | Sending and receiving | Disk | Waking and sleeping | Sum | Waiting for input |
| --- | --- | --- | --- | --- | --- | --- |
| Six cache loops | 5.3 | 2.15 | 0 | 0.2 | 7.6 | 2.2, polling |
| Three store loops | 1.75 | 0.35 | 0 | 0.15 | 2.25 | |
| Workers | 2.0 | 0.3 | 0.15 | 0.2 | 2.65 | |
| Three witnesses | 0.6 | 0.45 | 0 | 0.15 | 1.2 | |
| The six CPUs of the last three rows | | | | | 6.1 | 3.7, idle |

| Stage, typical / slowest 1%, µs | Get, hit | Get, miss | Write | LIST |
| --- | --- | --- | --- | --- |
| The generator is late | 84 / 1,190 | 84 / 934 | 82 / 693 | 81 / 793 |
| The client holds and sends it | 1,035 / 1,805 | 1,034 / 1,837 | 918 / 1,254 | 341 / 4,564 |
| In the socket | 358 / 496 | 361 / 500 | 383 / 432 | 398 / 708 |
| Behind the earlier requests | 155 / 924 | 153 / 905 | 151 / 779 | 160 / 907 |
| Until the check or the write leaves | 159 / 1,812 | 161 / 1,675 | 2,570 / 3,906 | 170 / 1,036 |
| The witnesses' check | 473 / 2,316 | 476 / 2,266 | | 487 / 1,622 |
| The store | 0 / 0 | 2 / 115 | 4,058 / 35,127 | 2,397 / 17,767 |
| Until the reply leaves | 65 / 2,062 | 62 / 2,101 | 1,071 / 2,739 | 427 / 2,659 |
| Return | 171 / 755 | 170 / 635 | 170 / 650 | 161 / 914 |
| **p50 / p99, ms** | **2.5 / 5.7** | **2.5 / 5.7** | **9.4 / 20** | **4.6 / 19** |

The three stores ended the preload together after 22.5 s, reached their rate after 4.2, 4.6 and 4.7 s, and last replied at 45.0, 45.0 and 45.5 s. The preload had taken 9.5 s, and the cause of that loss was not examined.
1.4% of the gets took over 5 ms, and 0.6% did so near a collection.

**Two changes were not timed alone:** the headroom, and a packet budget that waits 0.5 s before it slows busy clients down. With a forced collection every 1.5 s on the family 26, 17% of the gets
took over 5 ms with the old budget, and 7.6% without any. Halving the interval after short waits gave 24%, and made it oscillate in the fleet's model.

### What stood in the way then
- **The cache's loops** are 75% busy at 600,000 arrivals/s. At 710,000 the median second's get p99 was 5.0 ms. Their profile is flat, apart from packets and the engine's lookups.
- **A collection** marks about 30 MB of pointers, in 47 to 145 ms on the store's two CPUs, and leaves a backlog for 0.3 s. A store allocates about 20 MB/s, and far more in an overload.
- **The median second's p99 still rises,** from 3.8 to 4.5 ms over 300 s. Merges begin in that time, but that cause is unproven.
- **A witness waits for its CPU** in 70% of the slowest checks. One fixed CPU each for it and for the store's loop gave a check p99 of 0.9 ms instead of 1.2, but in separate runs at different rates.
- **The generator** causes a fifth to a third of the slowest gets. Verifying a new page of 1,000 objects stops its loop for 0.6 ms on the family 26. A worker could do that, but would lengthen the interval in which the checker accepts either state.
- **Steal.** With 6% the get p99 at 570,000 was 23 ms, and with 13% the cluster shed requests at 600,000.

## The third table
This is the final code, with [checks at all three witnesses](three-witness-checks.md) and [a faster recovery from stalls](stall-recovery.md). The traced run had 600,000 arrivals/s for 30 s on the family 25, with 3.0% steal,
and **missed the limits** at a get p99 of 7.2 ms. It used **14.4 µs** per operation without polling, which is 1.9 times the limit of 7.5. The second table had 13.7 on another host, and the third witness explains about 0.25 of the difference.

| µs per operation | Computing | Sending and receiving | Disk | Waking and sleeping | Sum | Waiting for input |
| --- | --- | --- | --- | --- | --- | --- |
| Six cache loops | 5.65 | 2.45 | 0 | 0.25 | 8.3 | 1.5, polling |
| Three store loops | 1.75 | 0.35 | 0 | 0.15 | 2.25 | |
| Workers | 1.75 | 0.3 | 0.2 | 0.25 | 2.45 | |
| Three witnesses | 0.7 | 0.45 | 0 | 0.15 | 1.35 | |
| The six CPUs of the last three rows | | | | | 6.05 | 3.8, idle |

| Stage, typical / slowest 1%, µs | Get, hit | Get, miss | Write | LIST |
| --- | --- | --- | --- | --- |
| The generator is late | 97 / 1,844 | 96 / 1,950 | 93 / 1,441 | 97 / 1,459 |
| The client holds and sends it | 1,030 / 1,778 | 1,030 / 1,778 | 935 / 1,699 | 302 / 804 |
| In the socket | 359 / 667 | 356 / 633 | 384 / 583 | 423 / 947 |
| Behind the earlier requests | 164 / 948 | 165 / 951 | 161 / 730 | 163 / 923 |
| Until the check or the write leaves | 169 / 1,535 | 169 / 1,465 | 2,661 / 3,750 | 181 / 1,039 |
| The witnesses' check | 419 / 2,164 | 425 / 2,246 | | 442 / 2,069 |
| The store | 0 / 1 | 2 / 143 | 4,642 / 19,421 | 2,518 / 12,664 |
| Until the reply leaves | 64 / 2,009 | 63 / 2,039 | 1,037 / 3,426 | 430 / 3,543 |
| Return | 181 / 1,327 | 180 / 1,599 | 180 / 1,624 | 164 / 1,824 |
| **p50 / p99, ms** | **2.5 / 7.0** | **2.5 / 7.2** | **10.1 / 23** | **4.7 / 14** |

The three stores ended the preload together after 11.1 s, reached their rate after 5.6, 5.6 and 6.1 s, and all last replied at 30.0 s. Their replies differed by 1%.
1.8% of the gets took over 5 ms. About 40% of those were in one backlog of 0.4 s with no known cause, and about 15% at the generator's one collection.

### Tried without a gain
- **Profile-guided optimization.** One machine of a cluster ran that build and two did not, and then the reverse. The ratio of user to kernel time of a cache's loop was 1.97 with it and 1.94 without. The loops wait for memory. A cold build took 4 CPU minutes.
- **Other delays.** In one traced run at 660,000 arrivals/s, the median turn's get p99 was 6.5 ms as built, 12 with two witnesses, 6.0 with clients that wait 1.8 ms, 8.5 with an intake of 1 ms, and 5.6 with one fixed CPU each for the witness and the store's loop.
  Backlogs of several seconds spanned the turns, so that ranks nothing. The last variant has now been the best twice, and is the next to try.

### What stood in the way of 721eff7e
- **The cache's loops are 80% busy** at 600,000 arrivals/s on the family 25, while the other six CPUs are 62% busy. Sending replies takes 2.0 of the loops' 8.3 µs, engine lookups 1.4, and the rest has a flat profile.
  At their 8.3 µs, six loops end at 720,000 per second, before batches grow. The goal of 60,000 per core needs about a fifth less in the loop, or a seventh loop.
- **Single bad seconds decide a run.** The median second met the get limit throughout all three runs of 300 s at 600,000. The seconds with a get p99 over 8 ms were at least 25 with seed 1, 13 with seed 2 and 15 with seed 3.
- **Eight of them in each run are 35 to 43 s apart,** which is the period of the generator's collections: seed 3 had them at 17, 54, 91, 128, 165, 203, 243 and 282 s. The traced run's collection took 302 ms and made sends 6 ms late. The generator allocates 133 MB/s, of which the text of keys is over a quarter.
  This was found after the code was final. It is the first thing to fix, and it would change the measurement and not the servers.
- **The other bad seconds** come in groups of up to three, several times per run. A store's collection is the guess, and is unproven. A backlog [costs more per request](stall-recovery.md#what-stood-in-the-way-then) than steady load.
- **A lower rate does not remove them.** At 540,000 arrivals/s, the two runs on a quiet host had 11 and 12 such seconds, and one missed the p99.9 of writes and LISTs, at 180 and 119 ms. Each had its worst second 11 to 14 s into the measurement.
  So the stalls themselves are the limit, more than the load. Touching 56 GB beforehand did not spare the first run on that machine 30 bad seconds, at 3.1% steal.
- **The median second's p99 rises** from 3.8 to about 4.6 ms. Most of that precedes the first merge debt at 180 s, so the earlier guess of merges does not explain it.
- **The first run on a new machine** collapsed for seconds at 0.4% steal, with the generator 83 ms late at its p99. The next three did not. On another new machine, a first run at 540,000 arrivals/s refused 1.1% of its requests at 0.7% steal. The guess is memory that the host has yet to back.
- **Steal.** Two of the first four machines that these runs were given lost 16 to 51% of their CPU time, and no rate near the target holds then.

## The fourth table
This is fdc5a354 at the full size: 20 million keys, 256 clients and 12 server CPUs of the family 25, at 590,000 arrivals/s for 300 s with 0.2% steal. It **met the limits** with 601,000 operations per second.
The machine's memory had been touched once beforehand, which the section on first touches explains.

A throwaway patch logged each iteration of a pinned loop over 4 ms, each slow job and sync, flushes, merges and log segments, beside `GODEBUG=gctrace=1`. The generator counted slow requests for each 100 ms, and
`perf` sampled the servers' CPUs at 49 Hz throughout. A script joined them by time. **The stages of a request were not traced again,** so the third table has the latest ones.

The run used **14.0 µs** per operation without polling, which is 1.9 times the limit of 7.5. That is the mean of 300 s with their merges, where the third table's 14.4 is from the first 30 s.

| µs per operation | Computing | Sending and receiving | Disk | Waking and sleeping | Sum | Waiting for input |
| --- | --- | --- | --- | --- | --- | --- |
| Six cache loops | 5.3 | 2.0 | 0 | 0.15 | 7.5 | 2.45, polling |
| Three store loops | 1.55 | 0.35 | 0 | 0.15 | 2.05 | |
| Workers | 2.3 | 0.3 | 0.15 | 0.35 | 3.1 | |
| Three witnesses | 0.8 | 0.5 | 0 | 0.05 | 1.35 | |
| The six CPUs of the last three rows | | | | | 6.5 | 3.5, idle |

A cache's loop spends 1.9 on sending, 1.4 in the engine and 0.8 on the entry table and the start of gets. The workers spend 0.9 on scans, 0.55 on sending pages, 0.5 on merges and 0.45 on flushes.

| p50 / p99 / p99.9 of the worst class, ms | Get | Write | LIST |
| --- | --- | --- | --- |
| | 2.4 / 4.7 / 15 | 9.2 / 15.6 / 28 | 5.2 / 10.2 / 26 |

| Median second from | 0 s | 50 s | 100 s | 150 s | 200 s | 250 s |
| --- | --- | --- | --- | --- | --- | --- |
| Get p99, ms | 3.9 | 4.2 | 4.3 | 4.5 | 4.7 | 4.7 |
| Busy share of the mean and the busiest cache loop, % | 73, 79 | 76, 82 | 76, 83 | 77, 84 | 77, 83 | 75, 84 |
| Cores in use | 9.8 | 10.2 | 10.05 | 10.3 | 10.45 | 10.5 |

An open loop has no last machine, and the phases were not timed again.

### Why the slowest were slowest
0.73% of the gets took over 5 ms, where 1% is allowed. The share is of those 1.1 million.

| Cause | Share | Evidence |
| --- | --- | --- |
| No event: the loops' ordinary queues | 63% | Outside all windows of 100 ms in which 4% of the gets or a like number of writes were slow |
| The stores' six collections, of 36 to 40 ms | 30% | Each left a backlog of 0.3 to 0.5 s and was larger than any other window |
| 17 other windows | 7% | In the two largest, unrelated processes stopped together for 8 to 16 ms, or the generator alone did |
| The generator's collections | 0 | It had none |
| 75 flushes, 39 log segments, and splits | None found | None is in the eight largest windows. This run had no split, and in earlier runs the backlog preceded the splits |

### Each change
Variants took turns every 2 s within one run at 590,000 arrivals/s and 0.1% steal, for 14 to 17 s each. The figures are those of the median second. Differences of 0.3 ms in the p99 are within the noise.

| Variant | Get p99, ms | Gets over 4 ms per second | Write p99, ms | Busy: cache, store loop, % | Cores | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 5.1 | 14,700 | 19.7 | 79, 57 | 10.5 | |
| [One CPU each for the store's loop and the witness](scheduling.md#one-cpu-each-for-the-stores-loop-and-the-witness) | 4.5 | 7,700 | 16.7 | 77, 46 | 10.05 | yes |
| A busy loop detaches its epoll instances from its parker | 4.8 | 10,100 | 19.7 | 77, 54 | 10.4 | yes |
| A loaded cache sends finished replies before it reads requests | 4.7 | 9,200 | 20.2 | 78, 53 | 10.25 | yes, on weak evidence |
| An intake of 1 ms | 5.6 | 29,000 | 20.7 | 79, 51 | 10.3 | no |
| Writes fill no entry, and three quarters of the misses neither | 5.1 | 10,800 | 21.0 | 75.5, 56 | 10.3 | no: it costs hits, and the tail did not move |

[The generator's change](benchmark-generator.md#no-collection-in-a-trial) and [those of the stores' collections](gc-pacing.md#collections-of-a-loaded-store) have their own entries.

### First touches of memory
In a guest whose host has yet to back its memory, the threads that fault pages in ahead took 0.27 µs per operation, and were in a fifth of the samples of the store loop's long iterations, more than any other work.
One such run had a backlog until second 20. After a process had touched all 121 GB once, which took 33 s, faults took 0.01 µs. So scored runs do that first, and say so.
**Not built:** faulting all of `--memory` in at the start. It would help only the first use of a virtual machine, and would cost every small deployment its whole limit.

**Wrong guess:** that the touching provokes steal. Two runs after it had 21 and 24%, but so had a machine without it, and the run above had 0.2%.

**The bad second at 11 to 14 s** did not recur with touched memory. In the one traced run with the old schedule, all three stores collected at 12.2 to 12.4 s, because a backlog had filled their heaps. That it was the same in the old runs is not proven.

### What stands in the way
- **The median second's p99 reaches 4.7 ms,** which leaves 0.3 ms. It follows the cores in use, which rise by 0.7 as merges start, while the cache's loops gain 4 points. That is a correlation: no run turned the merges off.
  At 660,000 arrivals/s the first 20 s met the limits with 4.1 ms, against 3.75 at 590,000. With the same rise, that rate would miss them.
- **The busiest cache loop is 6 to 9 points above the mean,** because clients are not spread evenly over the loops.
- **The goal of 75,000 per core** leaves 13.3 µs per operation for everything, which is less than the work takes now. The profile is flat: the entry table's updates are 0.3 µs, and no other removable step exceeds that.
- **A collection** still costs 36,000 to 86,000 slow gets. A store allocates about 12 MB/s, of which the operations of LISTs are a quarter.
- **Steal.** Three of the six machines that these runs were given lost over 20% of their CPU time, and no rate near the target holds then.

### The scored runs
They timed c80c0e7b against 721eff7e, and the host took over 20% from the second pair on. The one quiet run of c80c0e7b **missed the limits** with a get p99 of 5.7 ms.
Its hit rate was 67% instead of 42%, so its clients had no affinity.

The cause is da6b1cf1, which lets an affinity skip every flooded cache. The class `logs` writes about 48,000 keys per second, and from 40,000 in one range a store counts as flooded, so with three stores all caches are skipped.

With [the fix](bugs/flood-flag-ends-affinity.md), 629bea6d had a hit rate of 42% and **met the limits with seeds 1, 2 and 3**, at a get p99 of 4.1 to 4.3 ms and 0.1% steal on another machine. Those runs lasted 210 s, where the target asks for 300. Between them, 721eff7e met the limits in one of three runs of 20 s.

The first two rows had one machine, and a build with tracing. The next six had a second, and the last six a third. All were of the family 25, with touched memory.

| Build | Run | Arrivals/s | Per core | Steal | Limits | Get p50 / p99 / p99.9, ms | Write p99 / p99.9, ms | LIST p99 / p99.9, ms | Server / generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fdc5a354` | 300 s, seed 1 | 590,000 | 50,090 | 0.2% | met | 2.4 / 4.7 / 15 | 16 / 28 | 10 / 26 | 17.0 / 18.7 |
| `fdc5a354` | 20 s, seed 2 | 660,000 | 56,040 | 0.3% | met | 2.4 / 4.2 / 7.6 | 15 / 19 | 9 / 12 | 14.9 / 17.1 |
| `721eff7e` | 150 s, seed 1 | 590,000 | 50,090 | 3.2% | **missed** | 2.6 / **9.3** / **69** | **34** / 98 | **29** / **101** | 17.0 / 18.7 |
| `c80c0e7b` | 300 s, seed 1 | 590,000 | 50,090 | 0.1% | **missed** | 2.6 / **5.7** / 16 | 18 / 31 | 12 / 27 | 16.7 / 20.5 |
| `721eff7e` | 150 s, seed 2 | 590,000 | 37,290 | 24% | **missed**, 25% errors | 348 / 1,999 / 2,982 | 3,473 / 4,588 | 4,456 / 4,981 | 19.1 / 32.5 |
| `c80c0e7b` | 300 s, seed 2 | 590,000 | 28,470 | 22% | **missed**, 43% errors | 582 / 2,753 / 3,768 | 3,768 / 4,784 | 3,899 / 4,784 | 24.1 / 45.7 |
| `721eff7e` | 150 s, seed 3 | 590,000 | 30,960 | 24% | **missed**, 38% errors | 479 / 2,163 / 3,179 | 3,637 / 4,719 | 4,129 / 4,915 | 21.7 / 40.5 |
| `c80c0e7b` | 300 s, seed 3 | 590,000 | 28,620 | 20% | **missed**, 42% errors | 606 / 2,687 / 3,670 | 3,572 / 4,719 | 3,801 / 4,719 | 24.6 / 46.0 |
| `721eff7e` | 20 s, seed 1 | 590,000 | 50,100 | 0.2% | **missed** | 2.3 / **10** / **82** | **24** / 94 | 18 / **104** | 16.2 / 18.1 |
| `629bea6d` | 210 s, seed 1 | 590,000 | 50,090 | 0.1% | met | 2.2 / 4.1 / 9.5 | 14 / 22 | 9 / 18 | 16.5 / 17.8 |
| `721eff7e` | 20 s, seed 2 | 590,000 | 50,070 | 0.1% | **missed** | 2.2 / **23** / **164** | **43** / **160** | **45** / **170** | 16.0 / 17.3 |
| `629bea6d` | 210 s, seed 2 | 590,000 | 50,080 | 0.1% | met | 2.2 / 4.3 / 15 | 15 / 71 | 10 / 74 | 16.4 / 17.9 |
| `721eff7e` | 20 s, seed 3 | 590,000 | 50,070 | 0.1% | met | 2.2 / 4.0 / 15 | 14 / 25 | 9 / 20 | 16.1 / 17.5 |
| `629bea6d` | 210 s, seed 3 | 590,000 | 50,090 | 0.1% | met | 2.2 / 4.1 / 9.9 | 14 / 21 | 9 / 16 | 16.4 / 17.6 |

**The 210 s were too short to decide.** In six runs of 300 s, 672658b9, which has the code of 629bea6d, had a get p99 of 4.6, 5.4 and 4.4 ms, and 721eff7e one of 21, 4.8 and 4.8 ms. So both met the limits twice.
With every seed, the bad seconds of 672658b9 were at 70 to 83 s, 185 to 220 s and 289 s. The first two groups have the period of the stores' collections.

| Build | Run | Arrivals/s | Per core | Steal | Limits | Get p50 / p99 / p99.9, ms | Write p99 / p99.9, ms | LIST p99 / p99.9, ms | Server / generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `721eff7e` | 300 s, seed 1 | 590,000 | 50,080 | 0.9% | **missed**, 34 errors | 2.7 / **21** / **102** | **78** / **455** | **71** / **471** | 17.5 / 19.6 |
| `672658b9` | 300 s, seed 1 | 590,000 | 50,080 | 0.1% | met | 2.3 / 4.6 / 14 | 15 / 52 | 10 / 46 | 16.8 / 18.5 |
| `721eff7e` | 300 s, seed 2 | 590,000 | 50,090 | 0.1% | met | 2.3 / 4.8 / 18 | 15 / 37 | 10 / 30 | 16.7 / 18.0 |
| `672658b9` | 300 s, seed 2 | 590,000 | 50,090 | 0.1% | **missed** | 2.4 / **5.4** / 22 | 16 / 33 | 11 / 30 | 17.0 / 18.7 |
| `721eff7e` | 300 s, seed 3 | 590,000 | 50,090 | 0.1% | met | 2.3 / 4.8 / 20 | 16 / 46 | 10 / 38 | 16.7 / 18.2 |
| `672658b9` | 300 s, seed 3 | 590,000 | 50,090 | 0.1% | met | 2.3 / 4.4 / 11 | 15 / 23 | 10 / 18 | 16.8 / 18.4 |

**With [less garbage](gc-pacing.md#less-garbage-per-operation),** e7194f98 took turns with short runs of 672658b9 on another machine of the family 25. It met the limits twice too, so the target is still missed.

| Build | Run | Arrivals/s | Per core | Steal | Limits | Get p50 / p99 / p99.9, ms | Write p99 / p99.9, ms | LIST p99 / p99.9, ms | Server / generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `672658b9` | 20 s, seed 1 | 590,000 | 50,080 | 1.0% | **missed** | 2.4 / **6.3** / **54** | **88** / **164** | **84** / **162** | 16.5 / 18.6 |
| `e7194f98` | 300 s, seed 1 | 590,000 | 50,080 | 3.6% | **missed** | 2.5 / **43** / **160** | **109** / **283** | **105** / **258** | 17.3 / 18.7 |
| `672658b9` | 20 s, seed 2 | 590,000 | 50,100 | 0.3% | met | 2.3 / 4.0 / 14 | 14 / 24 | 9 / 22 | 16.2 / 18.2 |
| `e7194f98` | 300 s, seed 2 | 590,000 | 50,090 | 0.1% | met | 2.3 / 4.3 / 7.7 | 15 / 46 | 10 / 36 | 16.7 / 18.1 |
| `672658b9` | 20 s, seed 3 | 590,000 | 50,080 | 0.1% | met | 2.3 / 3.9 / 6.9 | 17 / 24 | 10 / 18 | 16.2 / 18.2 |
| `e7194f98` | 300 s, seed 3 | 590,000 | 50,080 | 0.1% | met | 2.3 / 4.5 / 13 | 16 / 25 | 10 / 19 | 17.0 / 18.5 |

- **Seed 1** had a backlog from second 19 to 38, before any store's first collection. The guest's CPUs waited 225 s for the host in that run, and under 5 s in each of the other two. Steal was not recorded by the second, so that it caused this backlog is likely and unproven. The run was not repeated.
- **Seeds 2 and 3** each had four seconds with a get p99 over 8 ms. Each store collected once, and those were the seconds 129, 132 and 139 with seed 2. With seed 3 they were 138 and 145, in which two stores collected, and second 244 has no known cause.
- **Second 290** was bad with every seed, and is probably [the generator's collection](benchmark-generator.md#no-collection-in-a-trial).
- **The gain in the p99 is not established.** It was 4.3 and 4.5 ms with the seeds that had 5.4 and 4.4, in single runs on different machines.

**0b13af6b met the limits with one seed of three.** It alternated with short runs of 721eff7e on one more machine, whose CPU family was not recorded. In the manual, these rows replace the 300 s rows of 721eff7e and e7194f98 in the two tables above.

| Build | Run | Arrivals/s | Per core | Steal | Limits | Get p50 / p99 / p99.9, ms | Write p99 / p99.9, ms | LIST p99 / p99.9, ms | Server / generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `721eff7e` | 20 s, seed 1 | 590,000 | 50,070 | 8.4% | **missed**, 791 errors | 2.7 / **121** / **393** | **111** / **295** | **143** / **381** | 16.7 / 18.4 |
| `721eff7e` | 20 s, seed 2 | 590,000 | 50,110 | 0.5% | **missed** | 2.4 / **17** / **122** | **41** / **130** | **41** / **141** | 16.5 / 18.5 |
| `721eff7e` | 20 s, seed 3 | 590,000 | 50,060 | 0.1% | **missed** | 2.3 / **16** / **127** | **36** / **130** | **37** / **141** | 16.3 / 18.1 |
| `0b13af6b` | 300 s, seed 1 | 590,000 | 50,090 | 4.5% | **missed** | 2.5 / **23** / **77** | **65** / **186** | **62** / **160** | 17.3 / 18.8 |
| `0b13af6b` | 300 s, seed 2 | 590,000 | 50,090 | 0.8% | met | 2.4 / 4.9 / 12 | 17 / 80 | 11 / 67 | 17.2 / 18.9 |
| `0b13af6b` | 300 s, seed 3 | 590,000 | 50,090 | 0.7% | **missed** | 2.5 / **5.1** / 13 | 19 / 32 | 13 / 24 | 17.3 / 19.1 |

- **Seed 1** had a backlog from second 21 to 37, as it had with e7194f98, and shorter ones at 68 to 76 and 270 to 286 s. The guest's CPUs waited 420 s for the host, against 63 and 41 s in the other two runs. Both times it was the build's first run on its machine and had the most steal, so these runs do not separate steal, seed and order.
- **Seeds 2 and 3** had ten and eight seconds with a get p99 over 8 ms. Their steal was 0.8 and 0.7%, where e7194f98 had 0.1%, and they took 0.5 and 0.3 µs more server CPU per operation. Whether the host or the code raised the p99 from 4.3 and 4.5 ms is unknown.
- **721eff7e** had one or two seconds with a get p99 of 90 to 139 ms in each of its two runs with little steal, which decide the p99 of a run of 20 s.
