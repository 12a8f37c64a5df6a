# Placement policy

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

Ignoring leader counts too in a busy cell cut the model's transfers under noise from 27 to 9, but raised its moves from 3 to 9. It was not kept, so transfers for `leader count` and `leader load` still alternate.

## Splits for balance
A range is split if moving a part of it would gain. With a quarter as that part, one model case stopped 17% from the mean. With an eighth, and with split tolerances lowered by 2 points at the same time, the worst of 45 cases was 12%.

## Cost of a plan
25,000 ranges on 12 stores, on 6 busy cores, three iterations each:

| version | balanced | 3 new stores |
| --- | --- | --- |
| first | 42 ms | 762 ms |
| levels computed once per pair of stores, and a direct-mapped node cache | 17 ms | 533 ms |
| one visit per source store instead of one per dimension | 19 ms | 237 ms |

## Open
- Doubling converges slowly: 104 copies in 61 s, where half of the 123 replicas would do, and from 20 to 36 s almost nothing improved. A likely cause, not confirmed, is that every action waits while one with 8 times its score is in backoff.
- With 10,000 empty ranges on 4 stores and 6 contended cores, repair ran at about 28 ranges a second with about 50 moves in flight, and balancing at about 40. While it balanced, the controller's store used about 20% of a core more than the other source stores.
- Each snapshot install flushes the memtable, and each snapshot reads all deduplication records of its store. Installing a small snapshot through the memtable, with one flush for several, was not tried.
- Under overload, moves of hot ranges exceeded a timeout of 10 s and were discarded. The timeout is now 20 s. Whether the time goes to the snapshot or to catching up was not measured.
- Small cold neighbours in different cells never merge.
