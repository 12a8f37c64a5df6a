# Faults on separate machines

## Problem
Killing a process on one machine leaves its page cache, so it does not test fsync. Injected
partitions are not real ones, and all local nodes share one clock.

## Method
Ten virtual machines with TLS: 4 stores in 3 zones, 3 witnesses, 2 caches and one generator. A power
loss kills the processes without closing their connections and drops unsynced writes. The load was
`workloads/main.json` at `--key-scale 0.02`, 10,000 arrivals per second from 16 clients for 200 s. With
one generator, the checker tests every answer for freshness.

## Result
**0 violations in 2,328,458 operations**, of which 366,503 were the read-back. Afterwards
`zephyr verify` found all 23 ranges consistent. This is one run, of a build from the first hour in
which the cluster worked.

| Fault | Errors | Effect |
| --- | --- | --- |
| Power loss of one store, 4 s | 0 | Write p99 0.7 s for two seconds. |
| Power loss of all stores, 3 s, twice | 10,663 and 10,913 | Cached keys stayed readable. Full service about 2 s after the restart. |
| 8 s partition with 2 stores, 1 witness and 1 cache on one side | 40,930 | 36% goodput. Full service 2 s after healing. |
| One-way partition of a store, 7 s | 0 | Write p99 0.74 s for one second. |
| 200 to 300 ms delay and 5% loss at a store, 8 s | 11 | Get p99 up to 160 ms, write p99 up to 2.4 s. |
| Clocks for 10 s: stores +20 s and -20 s, a witness and a cache +1 h, a witness -10 min | 0 | None. |
| Clock of one store +1 h, 8 s | 3,101 | Writes to the ranges that it led failed until its clock returned. |
| A store's machine destroyed | 0 | Write p99 0.9 s for one second. Its replicas were rebuilt on the other store of its zone. |
| Power loss of the three remaining stores, after the repair | 8,622 | As above. |

## What cost more time than it should
None of these is a wrong answer. [degraded-nodes.md](degraded-nodes.md) has the later fixes.
- **A leader with a wrong clock keeps its ranges.** It refuses every write as outside the
  deduplication window, although its followers would accept them. It could compare its clock with
  its peers' and hand over.
- **A client does not leave a cache that is cut off from the stores.** Both caches were reachable and
  answered, so each kept its half of the keys, and served only ranges with a majority on its side.
- **A slow, lossy store keeps its leaderships,** because it stays inside the 700 ms failure timeout.

## Repeated on the product code of commit `51c4beb`
Three machines were set up by steps 1 to 4 of `docs/getting-started.md`, with TLS. They had no systemd, so the
units' command lines ran directly as the `zephyr` user. Under 4,000 arrivals/s, one machine lost power, and then all
three did, twice: 0 violations in 305,855 operations, 129,725 keys read back, and `zephyr verify` clean.
The first loss did not dent throughput. After each full loss, service returned 3 to 4 s after the restart.

## Repeated with the new storage engine, on commit `de4dc6c`
The same ten roles and load, on machines of 1 or 2 cores. Stores had `--memory 64MiB`, so their memtables held
4 MiB, against about 100 MB of data per store. Their metrics showed compactions and a table index between the faults.
`zephyr verify` found all 15 ranges consistent after each of the two runs.

**A fixed schedule, 250 s: 0 violations in 2,944,858 operations**, of which 416,191 were the read-back.

| Fault | Errors | Effect |
| --- | --- | --- |
| Power loss of one store, 4 s | 0 | Write p99 0.74 s for one second. |
| Power loss of all stores, 3 s, twice | 0 and 1 | Half of the goodput. Writes waited up to 4.2 s, inside their 5 s timeout. |
| 8 s partition with 2 stores, 1 witness and 1 cache on one side | 11,359 | At least 53% goodput. Full service 3 s after healing. |
| One-way partition of a store, 7 s | 0 | Write p99 0.8 s for one second. |
| 200 to 300 ms delay and 5% loss at a store, 8 s | 0 | Get p99 up to 0.4 s and write p99 up to 2.3 s, for the first four seconds only. |
| Clocks for 10 s: stores +20 s and -20 s, a witness and a cache +1 h, a witness -10 min | 0 | None. |
| Clock of one store +1 h, 8 s | 0 | Write p99 2 s for one second. |
| A store's machine destroyed | 0 | Write p99 0.86 s for one second. By the end its replicas were on the other store of its zone. |
| Power loss of the three remaining stores, 5 s | 5,151 | The outage outlasted the timeout. |

**40 random faults in 400 s: 0 violations in 4,640,452 operations**, of which 567,914 were the read-back. They were 9 power
losses of all stores, 10 of one store, 10 of all witnesses, 5 of a cache, and 6 pauses of a store, each for 1 to 3 s.
The only errors were 1,466 shed requests, after three of the losses of all stores.

## Repeated with datagrams, mappings and aligned rounds
The same ten roles, on machines of 2 to 8 cores, with TLS and an MTU of 1,500. The earlier load was too low for aligned
proposal rounds. So the classes of `workloads/main.json` had the rate shares 30, 10, 40, 8 and 12, and `lake` pages of 200 keys:
50,000 arrivals per second, with 17,000 writes. Stores had `--memory 384MiB`. Their metrics showed compactions and mapped SSTs,
and those of the caches datagrams. Faults were drawn at random, about 5 s apart, and lasted 1 to 4 s.

| | `5600fda`, 430 s | `dda025d`, 345 s |
| --- | --- | --- |
| Power loss of all stores / of one | 12 / 1 | 9 / 3 |
| Power loss of all witnesses / of a cache | 3 / 6 | 2 / 4 |
| Two-way / one-way partition | 4 / 5 | 6 / 7 |
| Pause of one node | 15 | 3 |
| 1 to 3% loss, 10% duplicates and 10% reordering, from the generator or the caches | 3 | 6 |
| A store's clock set back 7 s, and forward again | 0 | 3 |
| Operations checked, and those of the read-back | 26,821,690 and 4,110,898 | 21,652,706 and 3,366,148 |
| **Violations** | **0** | **0** |
| Shed / other errors | 43,366 / 75 | 74,792 / 71 |
| Consistent ranges in `zephyr verify` | 25 of 25 | 22 of 22 |

The second run followed the fix in [promise-check.md](promise-check.md#a-retired-store-that-became-a-voter). No node logged an error.

## Repeated on commit `b22805c`
The same roles and load, for 380 s: **0 violations in 23,501,946 operations**, of which 3,631,780 were the read-back.
47,784 requests were shed, and 423 had other errors. `zephyr verify` found all 29 ranges consistent, and no node logged an error.

| Fault | Count |
| --- | --- |
| Power loss of all stores / of one | 8 / 5 |
| Power loss of all witnesses / of a cache | 7 / 3 |
| Two-way / one-way partition | 7 / 2 |
| Pause of a store or cache | 6 |
| 2% loss, 10% duplicates and 10% reordering from the caches | 4 |
| A store's clock set back 7 s, and forward again | 4 |

A run on `c91b3aa` had 0 violations in 23,508,193 operations, but a mistake in its schedule left its first 220 s without faults.
It was repeated after the fix in [promise-check.md](promise-check.md#a-route-that-no-replica-denied).
