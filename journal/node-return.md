# The slowest requests when a node fails and returns

## The problem

At 60% of the score, the failure of a node with a store and a cache gave gets of 138 to 143 ms. After its return the get p99 stayed above 10 ms for 4 to 6 s.
The guess had been that the clients' handshakes caused it. They explain only the first half second.

## Where the time went

A temporary patch printed the client's events for each get of over 30 ms, and `perf` sampled the servers' CPUs. The runs had 180,000 arrivals/s on 6 cores.

| When | Slowest get, ms | Where it waited | Cause | Change |
| --- | --- | --- | --- | --- |
| The first 0.1 s of a failure | 101 to 114 | 99 to 110 ms for its hedge, and 3 ms for the answer | The hedge delay follows the tail of the next cache, which the failure itself raises. | A cache that answers none of four calls for three mean latencies is left at once. |
| 0.1 to 0.3 s | 91 to 109 | 60 to 106 ms for credit from the stopped cache | Its first penalty ended after 100 ms, and it counted as unresponsive only after 300. | A penalty lasts while the node stays silent. |
| The first 0.5 s of a return | 49 to 68 | 30 to 50 ms at the new cache | It had been unlisted, so all clients used it at once and bypassed the random delay after a failed connection. Its store was catching up. | A newly listed cache gets that delay too. |
| 0.5 to 6 s | 37 to 57 | 10 to 36 ms in the new cache's loop | The loop took the first touch of the block cache's huge pages. The process spent 17% and then 8% of its CPU time in page faults. | The block cache faults pages in ahead, like the other large tables. |

## What each change gained

Each row is one run, with the changes above it. The last two have all four faults of `workloads/faults/machine.json`, and their gets are the slowest of all four.

| Build | Slowest get, ms | Get p99 in the seconds after a killed node's return, ms |
| --- | --- | --- |
| Before | 102 | 17, 17, 12, 11, 9, 12 |
| The earlier hedge, and the block cache | 69 | 34, 6.0, 3.8, 4.2, 3.9, 4.0 |
| The delay for a newly listed cache | 109 | 3.6, 3.9, 3.3, 3.4, 3.6, 3.6 |
| The longer penalty | 70 | At most 4.9 |

## Wrong turns

- The earlier hedge first used any estimate of the mean. With 5,000 simulated front ends, most estimates rest on a few calls, and the attempts per operation rose from 1.003 to 1.015, with one failure. It now needs a current estimate.
- The longer penalty made `TestRetryReachesPenalizedCache` fail, which had already failed on 4 of 60 other seeds. An operation alternated between two failing caches until the third's penalty had ended. After three errors it now ignores penalties, and no seed fails. Counting hedges too moved too many keys off a slow cache.

## A rolling restart beside a dead machine

In 2 of 20 trials on real processes, writes stopped for 11 s. The ranges had one witness on the dead machine and one on the stopping machine. The store's hand-off waited for a commit, which needed
that witness, and the machine restarted only after the store's 10 s. A hand-off now ends once no leadership has moved for 1 s. None of 40 further trials had that wait.

## What stands in the way

- **A killed store is noticed after 60 to 130 ms,** which is half of the writes' outage, and makes some kills miss the target of 200 ms. The kernel destroys a process's AIO contexts before it closes its sockets.
  A test process's pipe closed 1 to 6 ms after SIGKILL, and 63 to 91 ms with one context or with four. Reads through io_uring should avoid that, but container runtimes often forbid it, so AIO would have to stay as well. It was not built.
  The kernel also frees the memory first. On a loaded host, a pipe closed after 1 to 2 ms without memory, 55 to 97 ms with one context, and 234 to 503 ms with 1 GiB in small pages and no context. Huge pages, which the tables and the heap ask for, were not measured.
  Only a second process that shares the address space would avoid both, which Go cannot start without assembly, and which an OOM kill ends too. The silence timeout bounds the delay at 0.4 s.
- **A paused or isolated leader costs 400 ms of silence** before the election, so the goal of 300 ms needs a shorter timeout. That would depose live leaders on busy hosts.
- **A slow disk costs 350 ms,** because [a leader applies only what it has synced](health-monitor.md#choices).
- **A store without a cache** still had one second with a get p99 of 30 ms when it returned. Those runs share six CPUs among nine processes, and the cause was not traced.
- **When all witnesses return,** one second has a get p99 of 13 to 32 ms, while the caches refill.
