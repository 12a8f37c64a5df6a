# What limits a fleet

## Problem
6 million operations/s on 600 cores allows 100 µs per operation, the network included.
[docs/fleet-performance.md](../docs/fleet-performance.md) has the results, which reach a third of that
rate per core at saturation. The 6-million run was therefore not started.

## Where the time goes
104 machines at 530,000 operations/s. The processes use 120 µs per operation (store 69, cache 42,
witness 9). The whole guests use about 295 µs, so **most CPU is outside the processes' own count**:
the tunnel, its kernel threads and interrupts. Profiles of 10 s:

| Process | Cores | Shares |
| --- | --- | --- |
| Store | 1.14 | Event loop 37% (socket calls 8%), reads 21%, compactions 15%, apply 11%, Raft log 5% |
| Cache | 0.66 | Socket calls 26%, replies from nodes 16%, client requests 15%, TLS 13% |
| Witness | 0.13 | Socket calls 23%, checks and announcements 8%, TLS 9% |

Much of the cost is per iteration. The same 3 stores took 109 µs per operation at 20,000/s and 48 at
60,000/s. The generators were 59% busy, with a send delay p99 of 5.8 ms, which is part of the latency.

## Options
| Layout of 4-core servers, 60,000 arrivals/s | Server cores | µs per op | Get p99, ms |
| --- | --- | --- | --- |
| All roles on each machine, 3 cells | 36 | 198 to 237 | 43 to 77 |
| One cell of 6 stores, and 3 caches with witnesses | 36 | 116 to 152 | 47 to 84 |
| One cell, one role on each of 9 machines | 36 | 83 | 43 |
| **One cell of 3 stores, and 3 caches with witnesses** (at 80,000) | 24 | 74 | 37 |

Few, busy stores are cheapest. [fleet-pacing.md](fleet-pacing.md) covers the one change to the code.

**A home cache lost.** Each client sent everything but LISTs to one cache, with a 2 ms delay, and that
cache forwarded it. On 104 machines at 520,000 arrivals/s, socket writes rose from 1.68 to 1.99 per
operation, cache CPU from 42 to 60 and 62 µs, and the get p99 from 64 to 207 and 762 ms. Compactions
overlapped both runs. 78 cache loops forwarding to 39 caches have no more to batch than the clients
had. Only the generators gained (31 against 43 µs). It was a throwaway patch.

**A wrong guess:** that the unbatched client edge would dominate. On 12 machines at 80,000 arrivals/s,
340 clients instead of 26 cost 10 µs more per operation, and raised the get p99 from 37 to 65 ms.

## Open
- **A hot prefix leaves its cell too slowly.** The cell exported many ranges within 2 s, but the
  prefix's own stayed. The cause was not established.
- **The preload's window is fixed** at 32,768 per generator. On 996 one-core machines, writes of 12
  generators passed their 25 s limit at a cache of the first cell, which cost the measurement. Overload
  is the likely cause; the servers' logs were not examined. The rehearsal had only 400,000 keys and did
  not show it. A second, smaller attempt missed its common start time.
- **The cells churn.** Many exports between cells followed the start of the hot prefix, also from
  cells that did not hold it.
- The results of one series on 104 machines were lost before anyone read them, and it was repeated.
