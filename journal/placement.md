# Placement policy

[Balancing against capacity](capacity.md) has replaced the potential that this entry describes.

## Problem
A cell has to balance reads, writes and bytes at once, scatter a freshly split hot prefix within about a second, and then stop. A move copies data, and a split or an export invalidates cached entries, so needless actions cost other tenants latency.

## Choice: one potential
Separate balancers per dimension undo each other: the one for bytes moves back what the one for load has moved. Instead, every action must lower one weighted sum of squares. That proves termination under steady load, and the same function ranks transfers, moves and exports. Separate balancers were not built or measured.

The first version passed the model tests with steady load and then moved far too much on a real cluster. Everything below is a correction to it. The real runs are `zephyr bench --local` with `workloads/hot-prefix-random.json`, one run each, on a 32-core guest with a load average of 40 to 170 from other work. Their latencies mean nothing, but the controller's log shows what moved and when.

| finding | evidence | correction | effect of that correction |
| --- | --- | --- | --- |
| Any dimension that was out of tolerance could trigger a move that only the others paid for. | Model: 12 hot ranges of 2 MiB on 6 stores caused 435 MiB of moves. | Only dimensions that are out of tolerance can pay. | 403 MiB. It was not the cause. |
| While the hot ranges waited for their turn, the greedy search moved cold ones out of the way, and later back. | Model: the first plan had 16 transfers and 5 moves of cold ranges, among them one of 399 MiB. | Reject actions that score under 1/8 of the best one, counting those that have to wait. | No cold range moves until the hot ones have scattered. |
| Equal hot ranges alternated between two stores. With 4 replicas against 3, the gain of a move is 0 plus noise. | Real, 6 stores, 40% of the rate: the same ranges went back and forth throughout. | Hysteresis in proportion to the range's own load, and a doubling delay per range. | Model: 7 equal ranges with 8% noise cause no action in 500 plans. Real: about 60 moves remained in a run of 33 s, so this was not enough. |
| Many nearly idle ranges moved to offset one coarse hot range, which they cannot. | Same run: moves of the other tenants' ranges began with the flood. | A replica under a quarter of the average usage does not count as a correction. | Model: an unsplittable range with 200,000 writes/s moves no other replica, and the other leaders leave its store. |
| A move of the range that had just turned hot blocked its leader's split. | Real, full rate: the split came after 6 s instead of 1 s, and the log has a move of that range in its first second. | No move or transfer in the first 3 s of heat. | The next four runs split within 3 s. |
| With two cells, the flooded cell exported the other tenants' ranges, and the other cell returned some to even out counts. | Real, 2 cells: about 7 cold ranges left within 2 s, and about as many came back in the next 6 s. | The two rules above for exports too. Counts matter between cells only in an idle and empty cluster. | Model: exactly 4 of 8 hot ranges change cells, and nothing else. Real: 4 completed exports during the flood instead of 13. |
| Sizes leave out memtables, so they jump when the leader changes. | Real: ranges of a few MiB moved for `bytes` and returned within seconds. | Keep the previous leader's size as a lower bound. Raise the least mean from 32 to 128 MiB, and from 1% to 4% of a core. | Not measured separately. |

With ±20% noise on each of 200 ranges, 500 plans cause 78 transfers at a tolerance of 8% and 28 at 10%, and 3 to 5 moves. The tolerance is 10%.

## Corrections from runs on 16 to 26 reserved cores
One run each. The floods are those of [split-policy.md](split-policy.md), and the doubling is `TestScaleDoubleDrainAndDestroyStores`.

| finding | correction | effect |
| --- | --- | --- |
| Under the ascending flood, 10 of 15 moves were for `bytes`, all of other tenants' ranges. Sizes jump by a memtable at each flush. | The least mean of bytes grows with the write rate. | 0 of 7 in the next run of that flood, and 2 in each of two later ones. |
| After doubling, moves for `replica count` and moves for load undid each other, and 71 replicas were copied in 46 s with no end in sight. | Counts cause no move in a busy cell. Rates are averaged over about 5 s. | 43 in that time, in a run that had the next defect. |
| The stores reported 91,000 replica writes per second where the caches sent 19,000. A new leader of an idle range with no flushed data never reported, so the last rate of the preload stayed. | A leader always reports its first size estimate. Held rates halve at each further transfer. | Writes came within 10% of the mean instead of 68%. Moves still had not stopped after 65 s. |
| A deleted bucket of 1 KiB records merged only after 58 s. The trigger for its compaction assumed 100 bytes per record. | Compare the deletes with the remaining keys, counted up to that number. | 3 s, with `--merge-max-rate` raised from 20 to 200 at the same time. |

Ignoring leader counts too in a busy cell cut the model's transfers under noise from 27 to 9, but raised its moves from 3 to 9. It was kept only once cells could settle, as described below.

## Splits for balance
A range is split if moving a part of it would gain. With a quarter as that part, one model case stopped 17% from the mean. With an eighth, and with split tolerances lowered by 2 points at the same time, the worst of 45 cases was 12%.

## Doubling that stops
After doubling from 3 to 6 stores, reads stayed 17 to 40% off and moves went on. A model with unequal key slices, 3% of noise and copies that take time (`growth_test.go`) reproduced both, and showed three causes:

- Only the sum of reads and leader writes was balanced. One tenant sends half of the writes, so the stores that lead it were short of reads by design.
- The tolerances were edges with no hysteresis. A store came to rest just inside one, and noise took it across again and again.
- Splits came one at a time for the whole cell, and cut by size, which may leave all the load on one side.

The table adds one change per row, to a version that already cut at the median of the load. Each has 100 seeds of 180 s, and gives the median and the 90th percentile.

| change | last move or split, s | reads off | writes off | ranges | transfers |
| --- | --- | --- | --- | --- | --- |
| none | 89, 159 | 15%, 24% | 13%, 17% | 21, 26 | 5, 9 |
| reads as a dimension | 108, 174 | 9%, 13% | 12%, 17% | 24, 34 | 7, 18 |
| a settled cell resumes at 13 to 15%, and a busy one ignores leader counts | 53, 164 | 8%, 12% | 13%, 17% | 23, 31 | 6, 11 |
| least mean of write load halved | 62, 134 | 9%, 13% | 6%, 9% | 24, 31 | 6, 11 |
| two stores exchange leaders | 62, 146 | 8%, 11% | 6%, 9% | 21, 26 | 19, 50 |
| one split per store at a time | 40, 58 | 8%, 11% | 6%, 8% | 25, 30 | 17, 34 |
| no exchange of nearly equal ranges | 37, 64 | 8%, 11% | 6%, 9% | 25, 31 | 11, 17 |
| more distance between the tolerances | 36, 50 | 8%, 11% | 6%, 9% | 26, 31 | 10, 15 |

On real processes that version was even after 51 s with 29 copies instead of 104, and then did nothing for 30 s. But the reads drifted as the caches warmed, and at 14% a whole new round began, with 5 splits and 3 moves in 3 s. So the exchange became any pair of transfers through one store, pairs come before moves, and transfers do not end the settled state. In the model with drifting reads, that cut the mean over 120 s from 2.4 splits and 0.9 moves to 1.3 and 0.2.

The next real run was even after 35 s, made its last move after 45 s, and then only 4 transfers in 40 s.

Failures:
- Pairs with a hysteresis of a tenth of the range's load passed the seventh of 7 equal hot ranges around 6 stores, 234 transfers in 500 plans. A pair must now leave its stores within 25% of the mean.
- Beside an ascending flood, the other tenants' ranges were split 8 times in 15 s, which held their hit rate near 40%. The rule that a small replica corrects nothing was skipped for a fraction of a range, so a split looked useful and no move followed. In the model that is 11 splits against 0.
- At a prefix rollover, the ranges that the flood had just left were moved for load that they no longer had, and took the copy budget: one new part moved in 6 s. With no move while a range is about to split, 7 moves of new parts took 3 s.

Reading from followers would even out reads with no placement at all. It was not built: every block would be cached three times.

## Migrations when the load pauses
25 cells on 275 machines made 476 migrations in 6 minutes. The load was not steady: it was seven runs at 100,000 to 9 million arrivals/s, with pauses between them.
195 migrations ended in a pause, 178 in the first 20 s of a run, and 103 later. The simulation, with generated loads in the stores' reports, showed two causes:

- A cell with an indivisible hot range holds few bytes. In a pause it received ranges for their bytes, and afterwards exported them for their load. A range now stays in its cell for a minute after its load ends.
- The delay of 20 s counted per source, whatever the target and dimension, and the last cell to report a pause counted as overloaded. The root now compares the source's minimum over 20 s with the target's maximum, and judges overload against the total's maximum.

Migrations in 8 simulated cells with 128 ranges, summed over 4 seeds. A cycle is a pause of 13 s and 24 s of load. Noise is 15% per cell and second.

| version | 3 cycles | 3 cycles with noise | 90 s of noise |
| --- | --- | --- | --- |
| before | 55 | 141 | 38 |
| only the first change | 63 | 142 | 32 |
| only the second | 65 | 85 | 37 |
| **both** | 10 | 66 | 34 |
| both, and overload must last 1 s (not kept: it would delay floods) | 18 | 49 | 40 |

Under constant load, every version stopped within 90 s. Nothing was run on machines again.

## Cost of a plan
25,000 ranges on 12 stores, on 6 busy cores, three iterations each:

| version | balanced | 3 new stores |
| --- | --- | --- |
| first | 42 ms | 762 ms |
| levels computed once per pair of stores, and a direct-mapped node cache | 17 ms | 533 ms |
| one visit per source store instead of one per dimension | 19 ms | 237 ms |

## Open
- Ranges that a passing load has split merge only once they are cold and small.
- With 10,000 empty ranges on 4 stores and 6 contended cores, repair ran at about 28 ranges a second with about 50 moves in flight, and balancing at about 40. While it balanced, the controller's store used about 20% of a core more than the other source stores.
- Each snapshot install flushes the memtable, and each snapshot reads all deduplication records of its store. Installing a small snapshot through the memtable, with one flush for several, was not tried.
- Under overload, moves of hot ranges exceeded a timeout of 10 s and were discarded. The timeout is now 20 s. Whether the time goes to the snapshot or to catching up was not measured.
- Small cold neighbours in different cells never merge.
- After more than 20 s without load, the first cell to report its start is exempt from the delay. [Noise and shorter pauses](bugs/migrations-settle-slowly.md) hardly cause migrations.
