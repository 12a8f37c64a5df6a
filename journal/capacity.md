# Balancing against capacity

## Problem

[The first planner](placement.md) minimized the squared distance of each store and cell from the mean, in six dimensions.
An independent model-run test showed what that does to other tenants:

- One tenant with 25,000 ascending writes/s, far below its cell's capacity, displaced 465 MB of cold data in 40 s. In a
  model of a production cell, a flood of 200,000 writes/s made the planner copy 22 TB, and all 73 TB if the keys ascended.
- Two large copies per store left none of 14 hot ranges movable.
- A flood whose prefix changed every 18 s was half served on four cells. Its first migration came 13 s after the split.

A mean says who has more, not who has too much. Each earlier correction had added a tolerance or a delay to hide that.

## Decision

Stores and cells are bins with two capacities, and share one implementation of two rules.

| Rule | Trigger | What moves |
| --- | --- | --- |
| Load | The bin is above 70% of its load capacity, not counting its hottest range. | Ranges with at least the bin's average load per byte, whose relief pays for the copy within an hour, to a bin that ends below 80% of the source. Those up to 64 MiB move at once, and larger ones after 10 s. |
| Space | A bin is below 90% of the mean fill, or another's disks are fuller by a tenth of their size. | The range that best closes the gap. Five minutes of the source's excess writes do not count. Each replica counts as 8 MiB more, which replaces the dimension of counts. |

Leaders are still evened out at any load, because a transfer copies nothing.

Deleted: the potential with its weights and five vectors of tolerances, pairs of transfers, the settled state, and the root's
migration gate with its histories of minima, maxima and surges and the two messages that carried them.

A move for load has its own budget in the planner and its own snapshot slots. A small hot range bypasses the snapshot throttle,
and a large one precedes cold ones in it. A split for load now also cuts after the hot directory, so its parts hold no cold keys,
and the next prefix starts in an empty range. A large range whose load is one key or one stream is cut around it before it moves.

## What is a store's capacity?

The runs are floods of random keys with a new prefix every 18 s, with whole cells confined to one CPU, on a busy host. One run each.

| Signal | Result |
| --- | --- |
| Only a nominal capacity, from the store's CPUs | Two cells that shared a CPU served 15,000 to 25,000 writes/s, under half of the nominal figure. Nothing moved for load, and the range did not even reach the 30,000 at which it split. So saturation has to be measured, and has to cause splits too. |
| The time for which the store's admission queue is not empty | Wrong guess. At 70,000 offered and 38,000 served it was 0% in most intervals, and the caches' queues were empty too. The wait was for the CPU, and the connections' credit held the flood in the client. |
| The writes' mean latency above the lowest recent one | Chosen, with a threshold of 15 ms. At the cache, requests took 1 to 2 ms before that flood and 48 to 194 ms during it. |
| With that signal, a capacity learned per store | Only the leader learns one, so its followers looked idle: 153 transfers in 55 s, two of which discarded the samples and delayed the split by 3 s. |
| One learned per cell | A cell that had never been saturated looked three times as large. Parts moved on from cell to cell, and these moves took 8 to 19 s. |
| Saturation only triggers, and bins are compared by nominal capacity | Chosen. It needs no memory. |

Two more corrections came from those runs. A part split again as soon as its siblings had left, which abandoned its own move.
Saturation now causes no split during a move or within 5 s of a new leader. And a part of the previous prefix migrated for load that it
no longer had, for 14 s, so a range whose rate is falling stays.

Without the gate, migrations for space began in the middle of a scatter. A manual split now suspends them for 10 s.

## Results

| Test | Before | After |
| --- | --- | --- |
| Model of a production cell: cold data copied for 200,000 random or ascending writes/s | 22 and 73 TB | None |
| The same cell, with large copies running on each store: hot ranges moved by one plan | 0 of 14 | As many as without those copies |
| Four cells of one CPU each on a quiet host, 130,000 writes/s with a new prefix every 18 s: share served, in three alternating runs | 52%, 57%, 67% | 71%, 80%, 80% |
| Two such cells on a busy host, 50,000 writes/s, one run each | 79% | 95% |
| Eight cells with 170 MB each and 15,000 ascending writes/s for 40 s: bytes copied during and after the flood | 2 MB | None |

The target of 85% on four cells is **missed**. A second cell served the flood 3 to 5 s after each new prefix. All four
did after 3 to 12 s. Detection and split take about 2 s. Migrations
took from 0.7 s to 19 s. A quiet tenant's get p99 did not improve: it was 156 to 195 ms before, and 162 to 203 ms after. Its median rose from
4 to 18 ms to 18 to 33 ms, because the flood now reaches every cell. The last row is too small to reproduce the 465 MB, so the model is the evidence for cold data.

Each change's own gain was not measured on the quiet host.

## Noise

Eight simulated cells with 128 ranges, 15% of noise per cell and second, and an average cell just below the trigger:

| Version | Migrations in 2 minutes |
| --- | --- |
| Any range moves at once | 217 |
| Large ranges need 10 s of overload, and a target that keeps spare capacity | 12 |

With the default capacity, those cells are at a third of it, and nothing migrates. The test used to allow 3 migrations. It now allows none
there, and 21 near the capacity. One migration remained in a pause of the load, towards a cell that had reported the pause first. A target now
judges the offer of a large range by its own peak of the last 10 to 20 s.

## Costs

- Stores are less even. After doubling from 3 to 6, the worst store of a model cell is on average 10% from the mean of bytes, but can be 30%.
  Load is not evened out by copies at all. Noise caused 32 further moves or splits in 200 such cells within the next minute,
  and the test allows 50. Under the first planner, 22 of 1,000 cells did not come to rest.
- A cell whose load is spread evenly over large ranges sheds none of it, because no copy pays. It needs more stores.
- The saturation signal covers writes only. Reads count against the nominal capacity.

Later changes removed [the second](bugs/even-overload-moves-nothing.md) and [the third](bugs/refused-reads-are-no-saturation.md) of these costs.

## Open

A receiver flushes its memtable before it installs a snapshot with deduplication records. That took 70 to 600 ms on idle cells that shared
a CPU with the source, and up to 2.8 s on busy ones. Ingesting those records with the snapshot would avoid it, if the
history and the descriptor changes that also require the flush can be handled. Each snapshot also reads all deduplication records of its store.

On a saturated cell, ascending keys that wait in the clients arrive so reordered that the sampler takes them for random ones. The range
then splits, and its tail moves without gain: five migrations and 148 MB in one such run, all of the hot tenant's own data by the cells' sizes.
