# Which storage engine

## Problem
A real store holds 100 times more data than memory. Pebble with the [table index](state-engine.md) took 205 bytes
of disk and 7 of memory per key, and read all of its data at each boot: 68 s for 80 million keys. With data
5 times memory, the main job met its limits only up to 850 operations per second per core.

## Method
The state machine was first separated from its storage by the interface `storage.Engine`. Both candidates
were then built behind it, and ran under the same store.

| Candidate | Commit | What it is |
| --- | --- | --- |
| Plain Pebble | `7e12cbd` | Columnar 16 KiB zstd blocks, no filter in the last level, no table index. It kept our memtables, which favours it. Values were not packed; a prototype had shown 11% less disk for that. |
| Base and delta | `d3aea88` | `storage/lsm` on [table files](table-files.md) of [4 KiB pages](page-encoding.md). This commit also removes plain Pebble. |

Each engine preloaded 20 million keys of `workloads/main.json` once. Every run started a copy of that directory
on a quiet 32-core machine and measured 8 s, after a warm-up of 8 or 10 s. The engines took turns, three runs each.
Such short runs rank the engines, but they are not scores.

## Results

| | Plain Pebble | Base and delta |
| --- | --- | --- |
| **6 cores and 1,400 MiB, 60,000 arrivals/s** | | |
| Goodput, thousands per second | 40, 39, 40; a third was shed | 61, 61, 61; no error |
| Server µs per operation | 141, 148, 145 | 73, 78, 76 |
| The stores' part of that | 120, 129, 127 | 47, 51, 49 |
| Get p99, ms | 299, 270, 279 | 6.0, 14, 10 |
| Disk reads per operation | 0.47 | 0.56 |
| **12 cores and ample memory, 250,000 arrivals/s** | | |
| Server µs per operation | 49, 45, 41 | 43, 40, 41 |
| Get p99, ms | 127, 130, 14 | 35, 14, 16 |
| Shed operations | 184,146, 99,419, 0 | 2, 0, 0 |
| Disk reads per operation | 0 | 0.12, 0.08, 0.11 |
| **Disk per key**, on another machine after the merges had settled | 143 bytes | 120 bytes |

Base and delta stays. Beyond memory its stores need 40% of the CPU, because a get decodes one record and not a
16 KiB block, and because a worker overlaps its reads. Neither engine met the get limit of 5 ms in these runs.

The second half of the table is not a fair run in memory. The copy had left Pebble's files in the kernel's page
cache, while direct reads start with an empty cache and fill it one page at a time. **A restarted store is ready at
once, but reads from its disk until its cache is warm.** Nothing warms it ahead of the requests.

In memory, the engine to beat was the table index (`9ea489e`). These runs preloaded 3 million keys themselves, so
their caches were warm, and offered 200,000 operations/s to 8 cores. They took turns on a shared machine, whose
latencies say little.

| | Table index | Base and delta |
| --- | --- | --- |
| The stores' µs per operation | 11.5, 10.6, 10.5 | 12.5, 10.8, 11.0 |
| Get p99, ms | 17, 22, 28 | 101, 45, 9.0 |
| Shed operations | 0, 0, 0 | 392, 0, 0 |

So the stores need about 5% more CPU in memory, which is 2% of all servers' and near the noise.

Beyond memory, a later build served 75,000 arrivals/s without an error at 53 µs each, in one run on the shared machine.
Its get p99 was 13 ms, so **12,500 per core within the limits was not shown**. A store's profile was flat: 42% in system
calls, and 19% in the batched disk reads.

Single runs of base and delta, with 20 million keys and `--memory 256MiB`:

| | |
| --- | --- |
| A killed store is ready, at 30,000 operations/s on a busy machine | 0.79, 0.83 and 1.1 s. Plain Pebble was not timed; it does not read its data at boot either. |
| Highest resident memory through load, restarts, a rebuild, a flood of 230,000 arrivals/s for 40 s and `verify` | 221 MiB |
| An emptied store is rebuilt from two idle ones | 2.3 GB in 8 s. With the machine's CPUs oversubscribed and under load, 41 MB/s. |
| Conversion of 1.8 million flushed keys from format 1 | 2.2 s, from 395 to 238 MiB |

Before the store's memory was divided within one limit, plain Pebble did not survive the 1,400 MiB: the kernel
killed a store at 30,000 operations/s.

## The interface
- **An install does not flush.** The state machine knows which unflushed batches overlap a snapshot, and usually
  there are none. A flush per snapshot would add a run for each range of a rebuild.
- **A view names its spans**, so that a long copy pins only the files of its own range.
- **Lookups come in batches**, with one call that never waits and one that overlaps its disk reads.

The conformance suite found one fault in Pebble itself. After a power loss that keeps a later directory entry and
loses an earlier one, its marker can name a manifest that does not exist.

## A copy that outlasts the log
Ranges of 16 GiB take about a minute to copy. The leader keeps its log in memory, so a busy range would need
another snapshot as soon as the first was installed.

| Option | Verdict |
| --- | --- |
| Read old entries back from the log's files | Not built. The log has no index, its segments are recycled, and Raft asks for entries on the loop. |
| Spill them to a file on the sender | Not built, for the last of these reasons. |
| Forward applied entries with the chunks, and keep them in the receiver's engine | Chosen. The receiver applies them before its replica exists, so Raft sees only a later snapshot. |

The tail ends at an entry that changes the descriptor. From there on the log in memory must last, as before.

The first version let four chunks be in flight without numbering them. A refused chunk would then have left a gap in
the installed keys, because only their order was checked.

## A damaged file
| Option | Verdict |
| --- | --- |
| Rebuild the whole store | Kept only for local records, and for repairs that cannot run. |
| Drop the replica and let the controller add a new one | Not built. With three stores the range would have two voters meanwhile, and it needs a new kind of move. |
| Keep the Raft state, and replace only the keys | Chosen. No promise is forgotten, so the replica keeps its ID. |

The replica must stop first. If it kept applying, the snapshot would be older than its state. After a crash
the log, which is truncated to the newer position, would not continue the installed state and would be dropped, with
entries that the replica had acknowledged.

A wrong guess: that repairing every replica under a damaged file removes the damage. A file can also cover the gap
between two replicas, and that part would have kept the store degraded for ever. It is now deleted.

## The upgrade
The conversion copies the whole state beside the old one, so it needs that much free space. Converting file by file
would need less, but the first release could then no longer open a directory whose upgrade had run out of space.
A cluster of the first release was killed under load, and killed again during its conversion. It kept its IDs, all 341
recorded writes were there, and `verify` found all ranges consistent.

## 80 million keys on three machines

Commit `a385d62`, three stores with 8 cores and `--memory 512MiB` each. [new-engine-runs.md](new-engine-runs.md#a-large-store) has the figures.

The run had an unplanned outage of 4 minutes. The script restarted a killed store before the kernel had released its port, so that store exited, and
then wiped a second one. When the first store returned, it waited 25 s until the wiped store's old ID counted as lost, and the cell then recovered
without an operator. The checker found no violation in 8.9 million operations, and read 1.75 million keys back.

- **A flood on small stores is mostly shed.** They acknowledged 64,000 of 200,000 puts per second. The other tenants had no error.
- **The three restarts in a row raised the get p99 from about 25 to 115 ms for 20 s.** The likely cause is that a restarted store takes its leaderships back with an empty page cache.
- **A cold page cache also costs the in-memory score.** On one machine with 20 million keys, 12 s after a start, the get p99 at 330,000 arrivals/s was 19 ms, and at
  420,000, 2% of the requests were shed. Pebble's files stayed in the kernel's cache across a restart. Stores now [read files into free cache memory](beyond-memory.md#a-cold-cache) after a boot.
