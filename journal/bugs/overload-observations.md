# Observations on stores and overload

Independent model-run tests of storage and overload listed these without a script, and runs on many machines left three failures unexplained. All runs below used 8 CPUs of a shared host.

## Four times the capacity

`go run ./benchmarks/callers --overload --interface native --server-cpus 24-25 --duration 2s`, three runs. The quiet tenant had no failure.

| Operation | Metadata | Capacity per second | Served | Errors end after |
| --- | --- | --- | --- | --- |
| Put | 64 bytes | 118,110; 157,868; 123,880 | 104%; 100%; 80% | 2.3; 2.1; 2.4 s |
| List | 64 bytes | 16,146; 13,954; 22,903 | 105%; 97%; 92% | 2.6; 1.9; 2.1 s |
| Put | 8 KiB | 7,841; 7,772; 9,160 | 88%; 105%; 78% | 2.7; 2.4; 2.8 s |
| List | 8 KiB | 1,293; 1,580; 1,883 | 114%; 114%; 92% | 0.3; 0.0; 0.0 s |

Each was followed by a run without [the fix of the clients' backlog](client-backlog-outlasts-flood.md). The host's speed varied, and the capacity for puts was lower with the fix in each pair. Six further runs without `--overload` did not confirm that: 65,000 to 69,000 small puts per second with the fix and 44,000 to 50,000 without, and 2,400 to 3,400 large ones against 1,800 to 5,900.

| Operation | Metadata | Capacity per second | Served | Errors end after |
| --- | --- | --- | --- | --- |
| Put | 64 bytes | 123,004; 203,581; 182,392 | 104%; 97%; 76% | 3.7; 4.5; 4.2 s |
| List | 64 bytes | 17,812; 21,234; 14,681 | 79%; 88%; 93% | 6.0; 2.8; 2.9 s |
| Put | 8 KiB | 8,750; 11,880; 9,641 | 109%; 80%; 82% | 4.1; 4.6; 4.6 s |
| List | 8 KiB | 1,869; 2,341; 1,399 | 86%; 93%; 101% | 0.1; 0.0; 0.0 s |

Two earlier runs served 69% and 59% of the large puts. They had measured the capacity for 2 s, which the memtables absorb, and the flood for 10 s. Both now last equally long. The scenarios `TestFloodOf...` test the same rule in the simulation. On a faster host the large puts [missed the limit of 5 s](client-waits-add-up.md).

The independent test of a burst beside a steady load of writes once failed in one of five runs, and had no verdict in another. Their logs were not kept, and six later runs passed, so **the cause is not established.** That test derives its steady rate from the CPU time of a preload, which gave 3,400 to 6,800 per second on one host, and 4,900 already keep the stores' CPU 98% busy. At a fixed 6,000 per second beside another test suite, the code before and after the suspected changes behaved alike, with 121,890 and 119,441 failed puts, and both kept serving. The later failures of the newer one came with commits that waited for a flush. A loss of CPU or disk speed after the preload is therefore the likely cause.

## Loads near the capacity

Two independent tests do not pass reliably on a busy host. Its load average was 30 to 190 on 32 CPUs, and the servers' CPUs were saturated wherever that was measured.

| Test | Runs | Result |
| --- | --- | --- |
| A burst beside 3,565 to 5,483 puts of 4 KB per second, with three stores on one CPU | 9 | Two passed. In five, 2.5 to 13% failed before the burst, so they have no verdict. In two, 15 and 32% failed long after it, and at most 1% before. |
| The same at a fixed 2,800 per second | 6 | At most 0.7% failed long after the burst, against 95% in one run of 07d79ff. Two have no verdict, because 1.0 and 1.4% failed before it. |
| [A cold start of 4,000 clients](handshake-storm.md) at 50,000 calls per second | 11 | Three passed. In the others, 11 to 62% of the calls still failed after 22 s. |
| The same with a ramp | 3 | Two passed. In one, 14% failed. |

Both loads are at about this host's capacity. Without a burst, 4,000 puts per second keep the stores' CPU 98% busy, also on 07d79ff. But errors were more frequent after the burst or the cold start than without them, and **it is not established that the lack of CPU is the only cause.** After a burst, they came in waves about 4 s apart.

**The writes fail without a burst too, once the engines stall them.** Two cells ran side by side for 48 s, at 3,600 puts of 4 KB per second, each with its three stores on one CPU. One had a burst from 15 to 18 s. This is a single pair of runs.

| | With the burst | Without |
| --- | --- | --- |
| Use of the stores' CPU | 97 to 100% | 95 to 100% |
| Failed in the first 14 s | None | None |
| First rise of `zephyr_store_write_stalls_total` | 16 to 18 s | 36 to 38 s |
| Failed from 24 to 34 s | None | None |
| Failed from 34 to 48 s | 10% | 7% |

In both cells `compaction_debt_bytes` rose while no put failed, and the waves of errors came with write stalls about 4 s apart. So this load exceeds what the CPU can compact, and a new cell hides that for half a minute. The errors of the burst itself ended within 6 s. The late refusals were those of the stores and of the caches' limit for a store, so the clients' limit for a saturated cache was a wrong guess.

**Still open: a cold start leaves the caches in a second stable state.** The fleet simulation shows it with three one-core caches. All clients connect at once, and a ramp raises their rate over 20 s. These are the calls that failed from 22 to 32 s, in one run each:

| Clients | Calls per second | After a cold start | After a ramp |
| --- | --- | --- | --- |
| 1,750 | 21,000 | None | None |
| 2,000 | 15,000 | None | None |
| 2,000 | 24,000 | 80% | None |
| 2,200 | 20,000 | 97% | 89% |
| 2,500 | 17,000 or 22,000 | Over 99% | Over 99% |
| 3,000 | 18,000 | All | All |
| 109, at caches with a sixteenth of the speed | 1,312 | 57% | None |

The handshakes are only the trigger: in the third and the last row there was none after 22 s. They leave a queue that is longer than an attempt's 900 ms. Clients then repeat each attempt that times out, hedge it, and ping the silent cache, which keeps the queue that long. In the third row the caches got 320,000 attempts and 18,000 pings, against 241,000 and 2,000 after the ramp. The clients' limit for a saturated cache does not end that, probably because it never falls below four attempts per client and cache. These experiments with the last row each removed a part of the extra load:

| Change | Failed |
| --- | --- |
| No pings for silence | 53% |
| No `idleRetryTokens` | 50% |
| No hedges | 45% |
| Every attempt may take 4 s | 11% |
| No hedges, and either no such pings or attempts of 4 s | None |
| A `MaxSendInterval` of 500 ms | None |
| No hedge to a cache that has reported saturation, and attempts of 4 s there | None |

With the last, no call failed after a cold start of 2,000 clients at 24,000 per second, or of 2,200 at 20,000. It is not a whole fix: 2,500 clients at 22,000 per second still failed 31% of their calls, and 3,000 clients 95%. The simulation also gives each client a core. In six real runs on 6 CPUs the load generator was itself over 1 s late, with and without a ramp, so this need not be the only cause there. `fleet.TestKnownBugColdStartNearTheCapacityKeepsFailingALoadThatARampServes` runs the scaled-down cell, because the full one needs minutes. Eight of eight seeds show the bug.

**That change was not kept.** It would leave a lost datagram unrepeated for seconds, so a second version exempted datagrams, and dropped only hedges between two saturated caches. In the scaled-down cell, on two seeds, it ended the failures of the test's load, and lowered those of 2,000 clients at 24,000 per second from about 90% to 30%. Real processes showed no clear gain. With 3,500 clients, 5%, 38% and 47% of the calls failed with it, and 0.1%, 55% and 67% without. With 1,500 clients at slower caches, all failed in two runs with it, and 38% and all without. The load generator's CPUs were nearly saturated in these runs. The latter load failed because [handshakes starved the event loops](handshakes-starve-event-loops.md), which is open too. The simulation does not model that, and still shows its own failure.

## Unexplained failures

| Failure | Attempt | Result |
| --- | --- | --- |
| Errors never ended after the loss of a zone, on 275 machines. | 2,000 clients at 50,000 per second lose a store, a witness and a cache. | Not reproduced: no error. The survivors there lacked CPU, which is [the bug of saturated caches](saturated-caches.md). |
| Writes stalled for 0.7 s without a fault. | Three floods of 50,000 puts per second, for 50 s each. | Seen once, while a whole test suite ran on the same CPUs and disk: a write p99 of 454 ms and 10,824 shed calls, over two seconds. The other runs, one of them on tmpfs, had no error and stayed below 140 ms. [The cause](#writes-that-stall-without-a-fault) was the disk. |
| 2,000 Go clients that started at once made a cache of 200 MiB shed 377 requests. | The same, at 4,000 calls per second. | Not reproduced: no call failed. |

## Writes that stall without a fault

A flood of 80,000 puts per second ran beside a separate process that synced 4 KiB to the same file system every 20 ms. In 50 s without a disturbance, the other tenants' write p99 stayed below 44 ms in every second. A second run had two disturbances:

| Disturbance | The separate process's slowest sync | Write p99 | Shed calls |
| --- | --- | --- | --- |
| Another program wrote, synced and deleted 3.2 GB | 386 ms, in the second in which it ended | 409 ms in that second | 13,517 |
| 24 busy processes on the stores' 4 CPUs, for 4 s | | 32 ms | None |

The first has the signature of the stall above, and the stores' `log_sync_seconds` rose eightfold in it. All stores of a local cluster share one disk, so no majority can sync meanwhile, and a write must wait. The older stalls of up to 0.7 s had no such probe beside them, so for those this is the likely cause and not a proven one.

## Writes that wait 2 s for restarted witnesses

`workloads/fall-through.json` kills a cache at 20 s, and all witnesses for 3 s at 40 s. Writes then waited 2.02 s, and 3.2 s soon after a restart of the cluster. The load was **a wrong guess.** A killed cache's registration lasts 22 s, and [a revocation waits for it](../witness-revocation.md), because the cache could be suspended instead. At 3,000 operations per second:

| The witnesses are killed after the cache by | Slowest writes | What ends the wait |
| --- | --- | --- |
| 5 s | 3,080 ms | The witnesses return. |
| 20 s | 2,032 ms | The registration expires. |
| 25 s | 672 ms | The revocation, which the running caches confirm. |

So this is the documented exception for a silent cache, and no further one. A new process at the cache's address proves nothing, because the address may have moved to another machine.

## Smaller observations

| Observation | Result |
| --- | --- |
| A snapshot read all deduplication records of its store in one chunk if none was of its range, and its receiver could time out. | Fixed: a chunk reads at most 4 MiB of them. `apply.TestSnapshotChunkReadsBoundedRecordsOfOtherRanges`. |
| Forwarding between cells and large replies have unbounded queues. | [Fixed.](reply-queues.md) |
| Accounts that share a Go client fail together. | [Fixed for its windows.](shared-client-window.md) |
| A batch of over 4 GiB would overflow a memtable. Bursts of large gets close a connection. A store exceeded its memory under listings. | Covered by [the bounds on entries, replies](small-requests-large-values.md) and [pages](read-overload.md). |
| One flush can take nearly the whole disk reserve. | Covered: [unflushed bytes count twice](disk-reserve.md). |
| Caches closed connections to stores at 64 MiB of backlog. | Covered: [writes are shed at 8 MiB](write-overload.md). |
| There were elections without a fault during the collapse under writes. | Rare now, and not explained: in six floods of 15 s with three stores on one CPU, one had one or two elections. Its goodput was 95% of the applied writes, and the quiet tenant had no error. |
| Canceled puts without a leader took a cache of 128 MiB to 119 to 133 MiB. | Not reproduced: 183,000 canceled puts with two of three stores down peaked at 112 MiB, and the same load at 107 MiB on the code of that report. |
| SIGTERM on a completely full disk takes 10 s and exits with 1. | No bug. The final flush cannot finish, the exit code says so, and the log has every acknowledged write. |
| At its first start after an upgrade, a store or witness without one free block exits with 1 instead of waiting. | No bug. It cannot raise the format version in `IDENTITY`, says so, and has changed nothing: the earlier release opened both directories again. The check before a conversion refuses in the same way. Neither exited at a plain restart on a full disk. |
| A tenant with many buckets can fill a fair limiter. | No bug. Shares are by `account`, which defaults to the bucket. |
| With 4,000 TLS clients, errors outlasted a cache's restart by 8 s. | Not run again. It is [the cold start](handshake-storm.md) of that cache's connections. |
| A run with torn writes had few successes at its end. | Not reproduced or run again. Another test had saturated the same disk. |

**Cost.** The linked entries state the costs of their fixes. A snapshot can need more chunks, which was not measured.

**Later.** The cold start is fixed. [The design that replaced the limiters](../admission.md) has the measurements.
