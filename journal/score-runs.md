# The main job and its failures, before the last changes

These figures were replaced by runs of the final code. Their builds asked two witnesses for each check, and [recovered from a stall](stall-recovery.md) more slowly.

## The main job

These runs have the default layout, with three caches, on an EPYC of family 25. The previous release has two caches in processes of their own, and its own generator. The two builds ran in the order of the rows. A percentile is that of the worst class, and server CPU includes the time for which loops poll.

| Build | Run | Arrivals/s | Per core | Steal | Limits | Get p50 / p99 / p99.9, ms | Write p99, ms | LIST p99, ms | Server / generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Previous | 20 s, seed 1 | 370,000 | 31,400 | about 19% | **missed** | 2.6 / 10 / 18 | 26 | 23 | 25.1 / 30.3 |
| Current | 300 s, seed 1 | 600,000 | 43,050 | 21% | **missed**, 15% errors | 74 / 1,720 / 2,851 | 2,458 | 2,785 | 18.2 / 24.7 |
| Previous | 20 s, seed 2 | 370,000 | 31,400 | about 16% | **missed** | 5.8 / 57 / 98 | 139 | 121 | 24.6 / 27.7 |
| Current | 300 s, seed 2 | 600,000 | 47,800 | 13% | **missed**, 6% errors | 40 / 918 / 1,671 | 1,507 | 2,032 | 17.9 / 22.8 |
| Previous | 20 s, seed 3 | 370,000 | 31,400 | about 1% | **missed** | 2.0 / 11 / 25 | 30 | 30 | 22.7 / 27.1 |
| Current | 300 s, seed 3 | 600,000 | 50,900 | 0.05% | met | 2.3 / 4.4 / 9.5 | 14 | 9 | 16.0 / 17.4 |
| Current | 30 s | 660,000 | 56,000 | 0.1% | met | 2.4 / 4.4 / 6.7 | 14 | 9 | 14.6 / 16.6 |
| Current | 30 s | 710,000 | 60,300 | 0.2% | **missed** | 2.7 / 13 / 55 | 124 | 112 | 14.1 / 16.4 |
| Current, with stage times | 45 s | 600,000 | 50,900 | 0.2% | **missed** | 2.5 / 5.8 / 22 | 22 | 15 | 16.3 / 18.9 |

At this rate the cluster has no slack for a host that takes over a tenth of its CPU. No request of the last five rows failed. The run that met the limits for 300 s had a hit rate of 42%. Its stores' merge debt was 0, 23 and 304 MB in the three thirds, so a backlog that keeps growing is **not ruled out**. It ended with 135 bytes of disk per key and replica, which **misses** the target of 125.

The next runs had a slightly later build, on an EPYC of family 26 whose guest ran nothing else. In the first, the median second had a get p99 of 4.4 ms, and the merge debt rose to 360 MB and fell to 40 again. [The journal](time-budget.md) shows where the time goes.

| Run | Arrivals/s | Per core | Steal | Limits | Get p50 / p99 / p99.9, ms | Write p99, ms | LIST p99, ms | Server / generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 300 s, seed 1 | 600,000 | 50,900 | 5.4% | **missed** | 2.3 / 9.5 / 53 | 32 | 25 | 15.4 / 15.6 |
| 300 s, seed 2 | 600,000 | 50,900 | 3.7% | met | 2.3 / 4.9 / 20 | 17 | 10 | 15.6 / 15.7 |
| 20 s, seed 1 | 710,000 | 60,300 | 4.8% | **missed** | 2.4 / 5.4 / 9.9 | 19 | 12 | 13.8 / 13.9 |

## Failures

The figures are the slowest get / write in ms.

```sh
zephyr bench --local --workload workloads/main.json --import --skip-read-back --server-cpus 0-5 --clients 128 --key-scale 0.1 \
  --rate 180000 --ramp-up 2s --warmup 5s --duration 41s --faults workloads/faults/machine.json
```

That is 30,000 arrivals/s per core on half of the usual 12 cores. Each fault lasts 3 s, and a slow disk adds 500 ms to each sync. In the default layout it hits a node with a store and a cache, and a witness too. With `--caches 3` it hits one process. No request failed.

The table has the slowest get / write in ms, and in parentheses the highest p99 of a second after the return. Bold figures **miss** the targets.

| Node | Killed | Paused | Isolated | Slow disk |
| --- | --- | --- | --- | --- |
| Default layout, seed 1 | 50 / 130 (4.9 / 19) | 63 / 463 (**12** / 24) | 70 / 467 (4.2 / 34) | 37 / 377 (4.5 / 14) |
| Default layout, seed 2 | 45 / **209** (6.0 / 31) | 58 / 479 (**28** / **53**) | 86 / 414 (6.2 / 16) | 37 / 360 (5.4 / 25) |
| Store, with `--caches 3` | 48 / 127 (**30** / **112**) | 18 / 459 (6.0 / 29) | 29 / 426 (6.4 / 31) | 36 / 389 (**14** / 38) |
| Cache, with `--caches 3` | 38 / 71 (4.4 / 32) | 63 / 76 (9.6 / 24) | 47 / 65 (**14** / 28) | |
| Witness, with `--caches 3` | 19 / 36 (6.3 / 24) | | | |

These runs had 0.3 to 1.8% steal. In another run of seed 2, the generator itself was 193 ms late at its p99, and the limits were missed before the first fault. Its slowest get took 1,019 ms and its slowest write 893 ms, without an error. [The journal](node-return.md) says where the slowest requests wait.

![A leader is killed and then paused at peak load](../docs/failure.svg)

The plot is from an earlier build, with `workloads/faults/leader.json` at 355,000 arrivals/s on 12 cores. The kill cost no error, and 34 / 156 ms. At this load the pause **missed** the targets, with 29 shed requests and 491 / 647 ms.

The next runs have `--server-cpus 0-7`, faults of 3 s that are 6 to 10 s apart, and 0.5 to 6% steal. `fall-through.json` has `--rate-scale 0.5 --key-scale 0.4`, so 260,000 arrivals/s. No request failed or was shed.

| Workload | Fault | Default layout | `--caches 3` |
| --- | --- | --- | --- |
| `warm-failover.json`: 100,000 gets/s of cached keys in one range | Its leader is killed | 45 / 133 | 40 / 97 |
| | It is paused | 46 / 430 | 50 / 430 |
| | It is isolated | 46 / 397 | 30 / 410 |
| | The lowest hit rate of a second | 84%, because the node's cache stops too | 96% |
| `fall-through.json` | A witness restarts | 9 / 16 | 11 / 24 |
| | A cache restarts | 41 / 119 | 58 / 83 |
| | All witnesses restart | 45 / 631 | 47 / 688 |
| | The limits are met for good after that kill, with a target of 5 s | **9 s** with 6% steal, and 4 s in another run | 4 s |

An earlier build shed up to 31,727 requests when all witnesses restarted at the full 520,000 arrivals/s on 16 cores. In constant overload, with `fall-through-all.json --key-scale 2.5` and 224 MiB per store, its goodput fell from 350,000–440,000 to 187,000–201,000 until the caches had refilled, without an election.

## The main job on 721eff7e

"This release" is 721eff7e here. The runs had `--ramp-up 10s --warmup 22s`.

These runs have the default layout, on an EPYC of family 25, in the order of the rows. The last three had another machine of that family. The first measured version (`5bd26d8`) and the previous release (`4aa021f`) have their own generators, and caches in processes of their own. A percentile is that of the worst class, and server CPU includes the time for which loops poll. No request failed unless its row says so.

| Build | Run | Arrivals/s | Per core | Steal | Limits | Get p50 / p99 / p99.9, ms | Write p99 / p99.9, ms | LIST p99 / p99.9, ms | Server / generator µs per op |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| This release | 20 s, the first on a new machine | 600,000 | 49,630 | 0.4% | **missed**, 2.5% errors | 3.1 / 1,294 / 1,966 | 1,802 / 3,146 | 2,589 / 4,391 | 16.6 / 19.5 |
| First | 15 s, 5 million keys | 40,000 | 3,390 | 0.1% | met | 1.9 / 4.0 / 9 | 6 / 13 | 7 / 16 | 178 / 84 |
| Previous | 20 s, seed 1 | 340,000 | 28,870 | 0.7% | met | 2.0 / 4.9 / 13 | 14 / 21 | 11 / 22 | 25.6 / 30.7 |
| This release | 300 s, seed 1 | 600,000 | 50,930 | 0.1% | **missed** | 2.4 / **8.7** / **45** | **72** / **332** | **55** / **307** | 16.8 / 18.3 |
| Previous | 20 s, seed 2 | 370,000 | 31,390 | 0.1% | met | 2.0 / 4.6 / 14 | 13 / 23 | 10 / 23 | 23.2 / 28.3 |
| This release | 300 s, seed 2 | 600,000 | 50,930 | 0.1% | **missed** | 2.3 / 4.7 / 19 | 15 / **117** | 10 / 80 | 16.3 / 17.8 |
| Previous | 20 s, seed 3 | 400,000 | 33,940 | 0.1% | met | 2.1 / 4.9 / 15 | 13 / 23 | 10 / 26 | 22.3 / 27.1 |
| This release | 300 s, seed 3 | 600,000 | 50,930 | 0.1% | met | 2.4 / 4.99 / 18 | 17 / 71 | 10 / 37 | 16.6 / 18.2 |
| This release | 20 s, seed 1 | 660,000 | 56,030 | 0.5% | **missed** | 2.4 / **5.3** / 14 | 17 / 27 | 11 / 23 | 14.9 / 17.1 |
| This release | 300 s, seed 1, the first on a new machine | 540,000 | 45,840 | 3.1% | **missed** | 2.5 / **26** / **117** | **137** / **315** | **152** / **332** | 18.3 / 19.8 |
| This release | 300 s, seed 2 | 540,000 | 45,840 | 0.1% | met | 2.2 / 4.2 / 15 | 14 / 32 | 9 / 25 | 17.7 / 19.0 |
| This release | 300 s, seed 3 | 540,000 | 45,840 | 0.1% | **missed** | 2.2 / 4.4 / 19 | 15 / **180** | 9 / **119** | 17.7 / 18.9 |

**No rate is shown to meet the limits with three seeds for 300 s.** Rates below 540,000 were not tried, and neither was a higher one of the previous release. At 600,000 arrivals/s the caches' loops are about 80% busy. The median second's get p99 rose from 3.8 to about 4.6 ms in each long run at that rate, and 24 to 52 of its seconds exceeded 5 ms. Eight of those follow the period of the generator's garbage collection. [The journal](time-budget.md#the-third-table) shows where the time goes.

The long runs at 600,000 had a hit rate of 42%. Their [merge debt](beyond-memory.md#merge-debt) was 0 for about 180 s, peaked at 554 to 658 MB before second 240, and ended at 217 to 280 MB. A key then took 133 to 135 bytes of disk per replica, with the versions that merges had yet to drop.
