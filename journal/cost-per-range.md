# The cost per range

## Problem
With 500 active ranges, nearly every write is its own Raft entry and every fetch its own request. At 200,000 arrivals/s of
`main.json` the stores then took 17.6 µs per operation, against 10.4 with 5 ranges. With 5,000 ranges and too much load, the
store's loop stalled long enough to cause elections. And a move over a slow link never ended, because heartbeats waited behind
appends.

## Method
`bench --local` with 1 million keys, for 4 + 8 s, on reserved CPUs of a busy 32-core guest. A row is one run unless it says
otherwise, and the storage engine and the batching policy changed between the sections. So compare only figures within one table.
With so few keys a range has only 2,000, and deletes empty whole ranges, whose compaction is then part of the difference.

## The roofline
An entry needs about 17 events on three stores: admission, proposal, three syncs, two appends, two acknowledgements, the
witnesses' acknowledgement, and the start and end of three applies. Each computes for tens of nanoseconds. But
[the CPU's cache forgets a replica within a millisecond](scheduling.md), so each also misses once per pointer that it follows, at
100 to 200 ns. With one overlapped miss per event an entry would cost about 4 µs more than a write in a large one. It cost about 45.

## Our own Raft
etcd/raft 3.7 allocates every field of every message separately, clones each proposal by reflection, and builds a `Ready` with
local messages for each step.

| Option | Verdict |
| --- | --- |
| Call `Ready` less often | Not built. It leaves the messages' allocations, and each caller that needs a current log had to drain it. |
| Several loops per store | Not built. It spreads the cost without lowering it, and the score is per core. The loops are now under half busy at 450,000 operations/s. |
| One Raft group for many ranges | Not built. Ranges could no longer move independently. |
| **A core that calls its host directly** | 950 lines, no allocation per entry. |

The store already ran the elections, the snapshots and the commit gate around the library. The gate is now a limit on the commit
index instead of rewritten acknowledgements, and an absent voter is left out of the count. The same change dropped the witness
list from entries, since the epoch identifies it, and the heartbeats that an acknowledged append makes redundant.

| 500 ranges, 200,000 arrivals/s, 12 CPUs | Store µs per op | Get p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| etcd/raft | 17.6 | 68 | 170 |
| `store/raft` | 14.3 | 12 | 22 |

**A bug that only the random simulation found:** with rewritten acknowledgements, an ignored voter kept acknowledging, and so counted
again by itself once another voter was lost. Now its one acknowledgement is remembered, and nothing recomputed the commit index if the
absence was still uncommitted. One seed in 500 showed it.

## Memory locality
Requests are copied into pooled objects with inline storage, so their frames are recycled. A replica holds its bounds, epoch and members
inline, and every loop over replicas prefetches 16 at a time. These were not measured one by one. A proposal fell from 7.9 µs of the
leader's loop to 2.7 when the announcer stopped reading the witness list, but the rate had also risen from 300,000 to 450,000.

**Wrong guess:** that a pool alone would help. A pooled object is as cold as a new one after a round of 5 ms, so it pays only with a prefetch.

One request for several ranges was not built. Its reply would wait for the slowest range, and the frames already share one write.

With 5,000 ranges, ticks were 7% of the stores' CPU, nearly all of it to look for absent voters in descriptors. A cache spent 22% on
searching the routing table again for each waiting write. It now skips that while the table is unchanged, which does not help during
a series of transfers.

## The result
Three alternating runs on a machine of their own, with 4 million keys, 8 CPUs and 650,000 arrivals/s for 8 + 15 s. That is overload, in which
the caches shed reads and most LISTs, so the figures are no score.

| Ranges | Goodput, thousand ops/s | Store µs per op | Cache µs per op | Write p99, ms |
| --- | --- | --- | --- | --- |
| 8 to 14 | 528, 543, 568 | 5.9, 5.8, 5.8 | 7.5, 7.3, 7.0 | 231, 266, 193 |
| 500 | 441, 458, 475 | 7.5, 7.3, 7.1 | 9.0, 8.6, 8.3 | 1,507, 3,015, 590 |

So 500 ranges keep 84% of the goodput. In profiles of shorter runs, the largest remaining difference in the stores was the engine's merging.

## Elections under load
Admission charges an entry as three more writes, and a round yields after 512 ranges. Overload then no longer made a store suspect
its peers, but runs still had 1 to 9 elections, from two causes:

- The request to take over leadership waited behind appends, or for the successor's apply. The leader gave up and proposed again, and the
  late candidate deposed it and then lost. The request now travels with the heartbeats, names the position that its receiver needs, and
  expires before the leader resumes.
- A read that waited at a quiescent follower started its election timer for good. Two such followers elected each other.

**Wrong guess:** that a later append could cancel the request. That append waits in the same backlog.

| 5,000 ranges, after both fixes | Offered per second | Goodput | Elections |
| --- | --- | --- | --- |
| `main.json`, 4 CPUs | 450,000 | 143,000 | 0 |
| The same, a later build | 150,000 | 135,000 | 0 |
| The same, a later build | 450,000 | 174,000 | 0 |
| Only puts, 8 CPUs | 400,000 | 78,000 | 0 |

Before the fixes, the first setup served 130,000 and 136,000 of 150,000, and 181,000 and 206,000 of 450,000.

## Slow links
Appends have their own connection, so a ReadIndex round or a vote passes them. That alone did not suffice. A 1 MiB append took 5 s at
200 KiB/s, and the connection was replaced as silent before it arrived, again and again. Appends now end at 32 KiB, and a ping follows
every 128 KiB. A probe carries no entries, so repeating it after each heartbeat costs nothing. A range of 24 MiB with 0.8 MB/s of writes now
moves over 3 MB/s in 12 s.

One entry of 768 KiB still needs a link that carries it within the connection's longest timeout of 8 s.
