# Limits on what a client can make a node hold

## Problem

Three inputs stopped a node from outside:

1. A frame was decoded before its sender's role was checked. 16 MiB of empty messages became over 1 GiB.
2. A request left the cache's limiter when its reply was encoded, not when it had left, and the limiter
   counted work instead of bytes. Clients that read nothing made a cache grow without bound.
3. Handshakes had 1,024 slots in arrival order, and HTTP connections no limit. Idle sockets kept nodes
   from connecting, and used up the descriptors that a store needs for its files.

## Design

`internal/net/budget` has one type for all of it, and tells two kinds of memory apart. Memory that waits
for the node is reserved, and a request that does not fit is refused. Memory that waits for the client
cannot be refused, so it is charged, and taken back by closing the connection. A reservation needs free
memory in proportion to what its connection already holds, so a client that holds little is admitted
after those that hold much have been stopped. Handshakes have budgets of their own, which nodes leave
once they are established.

Frames from clients and admins are limited to 64 KiB, and their top-level fields are checked before they
are decoded. Every body is checked, because the decoder decodes all and keeps the last. An iteration stops
reading clients after 2 MiB.

## Measurements

`TestClientsCannotExhaustNodes`, with every node at `--memory 200MiB` and the cache's table full. One run
each, on a shared 32-core machine with a load average of 40 to 80, so the latencies are rough. The loads
ran in this order against one cluster, and a peak includes what earlier loads left resident. The latency
is the slowest pair of a put and a get from another client, whose median was 2 to 6 ms throughout. Afterwards no
store or witness gained 64 MiB of Go memory under any load.

| Load | Cache's peak RSS before, MiB | After | Latency before, ms | After |
| --- | --- | --- | --- | --- |
| 2,000 native clients | 216 | 164 | 28 | 24 |
| 1,024 gRPC connections | 241 | 170 | 45 | 26 |
| 60 native connections with 240 unread pages each | 255, and the store 723 | 183 | 1,284 | 86 |
| The same with 2,000 unread objects of 8 KB each | 939 | 187 | 2,078 | 333 |
| 15 HTTP/2 connections with 240 unread pages each | 865, and the store 1,043 | 181 | 1,541 | 23 |
| The same with objects | 581 | 176 | 27 | 36 |
| 2,000 incomplete frames | 427 | 181 | 21 | 49 |
| One frame of 8 million empty messages to each role | 1,368, the store 1,343 and the witness 1,143 | 179 | 904 | 18 |

With 2,100 idle sockets on each port of a store, a node's connection timed out after 5 s and the store had
3,179 descriptors. Now it connects in about 0.5 s, and the store has fewer than 600.

The cache's CPU per operation of `workloads/main.json` in µs, in alternating runs of 8 s on the same machine.
The noise exceeds any difference; a cost of several percent would not show.

| Load | Before | After |
| --- | --- | --- |
| 256 native clients, 20,000 per second, caches of 200 MiB | 72, 60, 85 | 64, 67, 89 |
| 1,024 gRPC callers, 3,000 per second, caches of 200 MiB | 615, 488, 457 | 526, 502, 567 |
| The same with caches of 2 GiB | 359, 422, 395 | 371, 308, 460 |

## Where the memory of a small cache goes

With unread native objects, a cache of 200 MiB later peaked at 193, 199 and 201 MiB. In `/proc/PID/smaps`,
37 MiB were mapped files, for which 32 were planned, 72 MiB the table, and up to 91 MiB the Go runtime,
for which 82 were planned. The live heap reached 67 MiB with a client budget of 50. Three things changed:

- The binary counts as 40 MiB. That takes 8 MiB from a store's engine, and from the table of a cache
  below 1 GiB. At 200 MiB the table has 78 instead of 86.
- A get reserves a large value before it copies it from the table. Before, each refused get left a copy as
  garbage. This did not lower the peak measurably.
- A client's backlog is charged at 1.5 times its capacity, because it grows by doubling and its previous
  buffer stays resident.

These are the peaks in MiB, at a load average of 90 to 135 on 32 cores. Four of the runs had two cores.

| Build | Runs | Unread native objects | Unread HTTP pages | Highest other load |
| --- | --- | --- | --- | --- |
| Before | 1 | 201 | 191 | 181 |
| The first two changes | 3 | 188 to 192 | 181 to 185 | 173 |
| All three | 7 | 172 to 181 | 177 to 183 | 174 |

With unread HTTP pages the live heap is 57 to 61 MiB, about the full budget and the idle heap.
Objects of 8 KB leave the table's index nearly empty. By calculation, a table full of the smallest
objects keeps up to 12 MiB more resident.

## What failed

- **A budget on top of the old table.** A cache of 200 MiB with a full table was over its memory with
  well-behaved clients alone: 31 MiB of it is the binary. The table of a small cache had to shrink, from
  150 to 86 MiB. From 1 GiB on it is unchanged.
- **Less garbage headroom as the heap grows, through `GOGC`.** The peaks were 213 to 248 MiB, with a table
  of 102 MiB. The runtime's memory limit also counts stacks and returns free pages. A fixed limit
  would make it collect without pause under large routing tables, so the limit follows a lasting live heap.
  Following the last cycle alone let a burst raise it from 82 to 98 MiB. With the lowest of 8 cycles
  and no room for overshoot, one run in four peaked at 208 MiB. The table above is from that build.
  With 32 cycles and a limit that is a sixth lower, four runs peaked at 187, 194, 188 and 187 MiB. The CPU
  figures precede this change.
- **Charging replies at the end of the iteration.** By reading only: thousands of gets that wait for one fetch finish
  together, and each would release its reservation for the next.
- **Limiting the cache alone.** In one run a store still grew by 377 MiB. It built all queued pages at once,
  and its output buffer grew by copying while the cache read slowly. Scans now wait for memory and for
  their connection, and replies are written from 256 KiB on.
- **A fixed 250 ms for handshakes.** When 2,000 clients started on two busy CPUs, every handshake was slower,
  and 1,960 native ones were evicted and repeated. With a timeout that follows successful handshakes, none
  was. The old build collapsed in that run too.
- **Establishing an HTTP connection with its first request.** The spare connections of HTTP/1.1 clients then
  filled two thirds of the handshake slots.

## Not done

- Reserving the largest object for each get would need no second step, but admit a twentieth as many.
- Shares by certificate or address. Front ends share both, so they would not separate a bad client from good ones.
- Lending the table's memory to the budget, which would give small caches their table back.
- When 2,000 Go clients start at once against two caches of 200 MiB, one cache shed 377 requests, probably
  while the clients' HTTP connections for discovery filled its budget.
