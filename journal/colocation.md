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
