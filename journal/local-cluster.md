# The local cluster and its tests

## Problem
`zephyr dev`, the benchmark and the integration tests all need real processes on one machine. Several such clusters run at once, nodes are killed and must get their ports back, and no process may be left behind.

## Ports
A store's ID is bound to its address, so a node must keep its port while it is down. Binding port 0 returns a port in the ephemeral range, which any outgoing connection can take meanwhile. Passing a listening socket to the child would keep the port, but a dead node would then accept connections instead of refusing them, and the `command` in `cluster.json` could not restart it.

So ports come from outside the ephemeral range, in blocks of 16. Each block is locked by an abstract Unix socket, which has the same scope as a port (the network namespace) and needs no cleanup after a crash.

## Orphans and pinning
The parent-death signal follows the thread that forked the child, not the process, and Go ends threads when it chooses. One locked thread therefore starts every node. The same thread takes the servers' CPU affinity for the moment of the fork, so a node's runtime sees the right CPU count from its start.

## Scale
`zephyr dev --cells 100 --stores 4 --witnesses 4 --caches 2` runs 1,000 processes in 6.1 GiB (proportional set size) and 9,800 threads. Idle, they used about 7 cores. It took 41 s to start on a busy 32-core machine, with the cells bootstrapped one after another; they are now bootstrapped 16 at a time.

An idle store of the default cluster used 5% of a core. 70% of that was the Go runtime's monitor thread, with 11,600 wake-ups in 10 s for 810 iterations of the event loop.

## Bootstrap
A random cluster ID would let two concurrent runs of `zephyr init` give different records to different stores. The ID is a hash of the founders' random incarnations instead, so concurrent and repeated runs produce the same record.

## Tests that can fail
The Go client sends each key to one cache, and that cache sees every write of the key. A build without the witness check would then be wrong only around a failover. The linearizability test therefore mixes Go clients with HTTP clients that each prefer one cache. The build without the check is made with `go build -overlay`, and Porcupine rejects its history.

The first test of `zephyr recover` saw a write succeed after two of the range's three stores were killed. The controller's log showed that the balancer had moved a replica between the listing and the kill. The test now waits until no descriptor has changed for 3 s.
