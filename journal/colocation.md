# A cache in its store's process

## Problem
The main job stood near 28,000 operations per second per core for two rounds. With 12 cores it took about 5.8 at any rate, mostly for threads
that wake each other. A third of the gets miss, and each miss crossed two sockets and a store's loop. So did every LIST page, which was also encrypted twice.

## Design
**The nodes stay three.** A store's process hosts a complete cache, with its own ports, name, registration and loops. No message and no stored
record changed, so a cluster can mix both layouts, and an operator changes a machine's layout with a restart.

**One read path.** Package `readpath` has all reading of replicas. The store's loop publishes each replica's descriptor, applied position and
readability in atomics, and a `Reader` on any loop checks them before and after it reads the engine. The store's own loop answers remote caches with the
same code.

**A local read is a fetch.** It joins fills, fills the entry table, is hedged and passes the barrier test like any other. A path beside the fetcher
would have saved an estimated 0.1 µs per operation, and needed its own answer to a slow disk.

| Case | Handling |
| --- | --- |
| The replica has not reached the barrier | The read subscribes to the replica, and the store's loop wakes it after each apply. The store is told, so a follower asks for the commit and applies at once. |
| It takes over 25 ms | The read goes to the leader, and for a second no read waits for that replica. |
| The replica has stopped, split or failed | The read is repeated as a message, which brings the new routes. |
| The disk is slow | The hedge to another replica wins, and the store's penalty applies to local reads too. |
| The store has joined another cluster | Range IDs repeat across clusters, and no handshake protects a local read. So each replica names its cluster and store, and the route must list that store. |

Reading the code for the second check found one race that a single loop had hidden. A split starts its new replicas before the parent learns of it,
and a new replica that is already removed deletes its keys at once. So the store publishes an applied state before it does anything else with it.

The load of local reads reaches the leader's split policy as a sample of one in 64. It counts like that of scans, because every replica serves a share.

## Measurements
All runs had the main workload with 20 million keys on 12 cores, and none gave a wrong answer. Most trials switched between variants every 3 s within one
short run, and give the median of the seconds' get p99 in the worst class. **No whole run met the limits**, and the layout was not timed
alternately with the previous release. [A later entry](request-path.md#the-runs-that-these-replace) has the whole runs.

At 460,000 arrivals/s a cache's loop spends 3.2 µs per operation in `sendmmsg`, 1.0 in `recvmmsg`, 1.0 on TCP and 1.1 in the engine. The rest of its
profile is flat. The store's loop is 35 to 46% busy. So the six cache loops are the limit, and packets are half of their work.

| Change | Effect | Kept |
| --- | --- | --- |
| Other threads stay off a loaded loop's CPU | 125 → 14 ms; 35 → 12 | yes |
| A loaded loop polls | 15.2 → 12.4 ms; 10.5 → 8.2 | yes |
| Time slices of 200 µs for the other threads | 22 → 14 ms; 12.4 → 9.8 | yes |
| Output in two datagrams instead of the stream, and writes sent once per round | 3,810 → 2,800 TCP writes/s per loop; store's loop 45 → 40% busy | yes |
| A busy client uses one cache | Socket writes per operation 0.62 → 0.41, hit rate 61 → 41%. With a fixed choice, loops were 84% busy at 500,000 instead of 90% at 460,000. The balanced version's gain in latency is unproven. | yes |
| Holding replies for 2.4 ms | Loops 87 → 78% busy, but 5.4 → 5.2 ms | no |
| Hiding loops from Go's preemption, by writing to the runtime's memory | 5.9 → 5.4 ms; 5.8 → 4.8 | no, it is unsafe |
| Yielding instead of being preempted | 8 → 20 ms | no |
| Three loops per four CPUs | Collapse at 500,000 | no |
| Another thread sends the datagrams | No clear gain in one pair of runs, and 2 µs more per operation | no |
| Intake of 0.7, 1 or 2 ms, rounds of 7 ms, scans on the loop, gets to the leader's cache | None | no |

Single seconds with a p99 of 30 to 200 ms decide several runs. Their cause is not known.
