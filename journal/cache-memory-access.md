# Memory access in the caches

## Problem

The caches took 24 of the 41 µs of server CPU per operation of `main.json`, and a cached read at pipeline depth 64 cost
4.4 to 4.9 times a Valkey GET. No function dominated the profile. A load from memory takes 200 to 600 ns on the test
machine, and a request touched many cold lines: a decoded get alone was four new objects.

## Changes

| Change | Reason | Own gain |
| --- | --- | --- |
| Handlers recycle the messages of gets, writes and checks (`81f00c6`, `3078b35`) | A new object is a write to cold memory, and often a page fault. | These five were measured only together, below. |
| Lookups and updates of the entry table run in prefetched batches of 32, and large indexes get huge pages (`ab8b16b`) | Shard, slot and record are three dependent misses. | |
| `internal/intmap` for the requests in flight (`aa2e5f6`) | A built-in map never shrinks, so after one burst each access missed the CPU's caches. | |
| A flat array of range boundaries before the routing tree (`dcd610f`) | Finding the route was 9 to 12% of a cached read. | |
| Prefetching of witness buckets and pooled operations (`9a2d599`, `67aa8a5`) | An operation is cold again when its replies arrive. | |
| Huge pages for the Go heap of a node with `--loop-cpus` (`97aab4d`) | Connections and operations are spread over the heap, so most accesses also missed the TLB. | 9% of a cache's user time, in a single local run. |
| Counters without locked instructions, split frames in recycled buffers, a raw system call for the boot clock, no early polls on a late loop (`d3eef18`, `0171645`, `9b9e24d`, `f49100a`) | Small items in the profile at depth 64. The clock call woke the runtime's monitor thread. | Not measured. |

The first five against `0142997`, in three alternating runs at 250,000 arrivals/s on 12 cores:

| | Before | After |
| --- | --- | --- |
| Server CPU, µs per operation | 41.8, 41.0, 40.6 | 40.6, 40.6, 37.8 |
| Of that in the caches | 23.5, 24.8, 23.6 | 23.1, 22.7, 21.8 |
| Get p99 of class `web`, ms | 70, 8.3, 6.3 | 9.5, 5.9, 4.5 |

The CPU fell by less than expected, because the pacer spends part of any saving on smaller batches. Afterwards the
kernel was 50% of a cache, and `crypto/tls` 17%. [comparisons.md](comparisons.md) has the ratio to Valkey.

## Huge pages for the heap

The kernel gives huge pages only on `madvise`, and the Go runtime has no setting for that. The experiment was an
`MADV_COLLAPSE` over the mappings of one running cache. `internal/node/heap.go` instead advises one large object
and frees it, and faults pages in ahead of the heap on another thread, because the first touch of a huge page takes
milliseconds in a virtual machine. That keeps 4 to 32 MiB more resident, so nodes without CPUs of their own do not do it.

Whole runs differed by more than any of these changes. What worked was to make the two caches of **one** run differ, and to
compare their user time in one profile.

## What failed

- Collapsing the text segment into huge pages gained nothing.
- Recycling was off for every call that could be a datagram: `may_be_lost` precedes the body, and the decoder looked only at a
  fixed prefix (`e13e7a8`).
- `benchmarks/pipeline` used the client library, which cost more than the server, so the server saw one pipeline at a time.
  It now speaks the protocol directly, as `valkey-benchmark` does (`0799268`). Ratios from before and after are not comparable.

## Not done: the copies of a LIST page

A cache copies a page six times, for 1.2 µs per operation of `main.json`, or 3% of the servers' CPU:

| Copy | Into | Size of the buffer |
| --- | --- | --- |
| 1, 2 | The input of `crypto/tls`, then the loop's plaintext buffer | One record |
| 3, 4 | The received message, then the frames of the client's connection | The page |
| 5, 6 | The output of `crypto/tls`, then the loop's ciphertext buffer | One record, then the page |

Only 2 and 4 can go without a TLS record layer of our own, and 2 is between buffers that the CPU's cache holds.
In one local heap profile of an overloaded cache, growing the frames was 61% of 9 MB/s of allocation, and receiving pages 18%.
The likely cause is that a connection gives up its buffer after each large write. Neither change was built: each is estimated
at about 1% or less.
