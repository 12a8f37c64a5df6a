# Moving a small range quickly

## Problem

A flood of twice a cell's capacity, with a new prefix every 18 s, was 71 to 80% served on four cells. The steady state served
everything. The loss came after each new prefix, while ranges of under 1 MiB took 0.7 to 19 s to move.

## Causes and changes

A build that logged each step of a move found them, in this order. Each figure is one run of `hot-prefix-rollover.json` at 130,000
writes per second, with one CPU per cell, on a host that others used too. Runs of one build differ by about 4 points.

| Cause | Change | Served |
| --- | --- | --- |
| | None | 74% |
| The receiver flushed its memtables, which took up to 2.8 s: for the deduplication records, for any changed descriptor, and for the log tail. The sender read all deduplication records of its store. | The four changes below | 80% |
| Each chunk of 256 KiB waited about 35 ms on the saturated sender. A range split only after two intervals. | Chunks of 1 MiB for small hot ranges. A surge that saturates a store splits after one interval. | 84% |
| A move that a split abandoned left its load reserved in the target cell for 20 s, so that cell refused the parts. Truncated key bounds selected the records of the previous prefix. | The source withdraws its offer. The index also compares descriptors. | See [the runs](#runs). |

- **The ingestion includes a copy of the received records and history,** under a key of its own, which the next batch deletes. A boot imports
  a copy that it finds. Ingesting the blobs and the history under their usual keys was rejected: an older deletion in a memtable
  sorts above an ingestion, and would hide the history.
- **Only a descriptor in the snapshot's span forces a flush,** and only while a memtable still has it. The engine numbers its memtables for that.
- **A transfer gets a log tail only after a second.** Raft sends the entries of a shorter one.
- **An index in memory finds the blobs of a span.** It has one entry per descriptor and second, and 4 bytes per blob of that.

## Runs

Every later run had a slower machine than those above, so none shows the gain of the later changes by itself.

| Build | Host | Served |
| --- | --- | --- |
| All of the above | Other processes delayed the generator by 1.1 s. | 75% |
| The same | Four such clusters on 32 hyperthreads, where all four cells together served at most 101,000 per second. | 33%, 42% and 54% |
| Plus a grace period | A load average of 130 on 32 CPUs. | 60% and 68% |
| Plus an exception to the cooldown | The same. | 75% and 78% |

The run with 33% stayed in one cell for 18 s. A slow cell never reaches the fixed rate at which a range is hot, and a leader ignores saturation during a move and after a
transfer. The likely cause is that the controller started one at the first report, but no log confirmed that. It now leaves a range that wakes with many writes to its leader for 3 s.

In the run with 60%, three of four parts went to one cell, because the others still showed the load of the previous prefix. The cooldown after a migration then kept them
there for 10 s, beside two idle cells. A small range now ignores the cooldown if its target would have at most 60% of its source's utilization.

## What remains

The target of 85% is not met, and no alternating comparison with the earlier build was run. Even the last runs placed parts unevenly, and each correction copied a range that had grown.

A record has no key, and a section of random keys overlaps every part of a split. So each part carries all records of its parent, which were
two to four times its data, to each of three receivers. Sorting each batch by key would narrow the sections, at a cost on every replica's write path. It was not built.

A move for load continues after its range has cooled. One copied 36 MB three times, for 20 s, for a prefix that had ended.

## Reordered ascending keys

Under saturation, the clients' queues delay writes by up to 2 s, and a sample covers 1 s. The correlation of key and arrival then falls from 1
to 0.45, and to 0.3 just after a split, so the stream looked like random keys. In a test with that delay its tail split every second, without end.

Random keys in one directory have no trend at all. So a directory now counts as a stream from a correlation of 0.2 for each sampled second. A fixed
threshold of 0.3 missed the stream after a split, and a lower one would never split random keys that share a directory with a small stream.
With a delay of 1 s the test splits once, and with 2 s twice.

## A second pass

Logs of the controllers showed why a flood was still served badly, and why 25 cells exported 480 ranges for load in 3.5 minutes of the main workload. Each run of the flood is one of 42 s, with one CPU per cell.

| Cause | Change |
| --- | --- |
| Waiting writes made a cell "near its capacity" at any load, and a small range then left for any cell with 20% less. A peer's failure, a cold start or a busy host causes such waits. | A range leaves at once only a store or cell with 1.5 times the mean load of the others. Otherwise the overload must last 10 s. |
| A slow cell serves little, so it looked idle. One imported 46 ranges and exported them again. | For 30 to 60 s, a cell accepts no more load than it has served while saturated. |
| Leaders passed between two stores every second or two. | Transfers for balance back off as moves do, from 4 s on. |
| Once a flood had spread, each part dominated its saturated stores and split again. The moves of those parts took 8 to 19 s, into the next prefix. | Saturation splits a range only if other stores are less busy, and a move for load ends with that load. |
| The rule above delayed the split of the next prefix by 3 s, because the other cells still reported the previous one. | It does not apply for 2 s after a surge. |
| A saturated cell exported empty ranges for their bytes, in 2 to 12 s each. | It moves no small range for space. |
| Each entry of a move took 100 to 200 ms, and three of them added one learner each. | One entry adds all learners. |
| The part's own writes took the CPU from its copy. | They wait for the move, for at most 1.5 s, if the store is saturated. The first moves then took 1.0 to 1.4 s instead of 2.0 to 3.2, in one pair of runs. |
| A receiver with a sibling part had its parent's deduplication records already. To see that, it read and decoded one blob per record. | It reads each blob once, which is about 25 times fewer. |

With `hot-prefix-cells.json`, two pairs of clusters ran side by side, with and without the pause. They served 79% and 55% with 0.8% steal, and 55% and 54% with 5.7%. A further run with the pause served 80%.
The other changes were not timed one by one, and no run compares all of them with the earlier build. On 25 cells with 16% steal, of which some were overloaded, a build with most of these changes made 250 exports for load in 6 minutes.

### What remains

For about 3 s after a new prefix, the flood is served at 10,000 to 27,000 per second, which is under half of what its cell can do. The likely causes are that the paused parts hold the clients' credit, and that the cell's caches take and shed the whole flood.
Detection takes 0.7 s, the children's elections and the plan 0.7 to 1.3 s, and the moves 0.9 to 1.6 s. A flood that splits into too few parts gets a second wave, whose moves take 6 s.

A saturated store still took its slow syncs for a slow disk, because it times them on its loop. It then handed off its leaderships, which abandoned its moves. The next pass corrected that.

## A third pass

A build logged each plan with the flags and rates of its ranges. The runs are of `hot-prefix-cells.json`, one per figure, on an EPYC of family 26 whose other CPUs were saturated.

| Cause | Change | Served |
| --- | --- | --- |
| | None | 70% |
| In two of three floods, a saturated leader took the waits for its CPU for a slow disk, and its hand-off abandoned the moves. Those floods spread after 8 and 12 s. | Eight times the mean lag of the store's ticks does not count as a sync's time. No later run had such a hand-off. | 79% |
| The planner transferred the new parts at once, to even out the leaders. Each was then busy for over a second, so its export began 1 to 1.6 s after the split. | A part keeps its leader for 2 s. Exports then began after 0.2 to 0.3 s. | 82% of 44 s; 79% and 68% with two clusters side by side |
| In those last two runs, the planner exported parts for their space instead, before their load was known. The exports for load began after 3 and 4 s. | A part does not move for space in those 2 s either. | 67% and 81% |

Each change removed its cause from the logs, but the shares of one build differ by more than those of two builds. So **no gain in the served share is proven.**

Timing the sync on its worker was rejected, because the simulation runs a worker's job in no time and would then see no slow disk. Without the pause of a moving part's writes, a cluster beside the one with 82% served 77%.

### What stands in the way

For 2 to 3 s after each new prefix, the flood is served at 6,000 to 35,000 per second, where its cell could serve 49,000. That alone loses 10 to 15%. A profile of that cell's CPU gave half of it to the caches' loops, which take and refuse
the excess, and 7% to the TLS handshakes of the moves. So the move of an empty part takes 1 to 2 s.

The parts report only the load that they serve, and the other cells still report the previous prefix. So two parts often go to one cell, and one of them then splits or moves again, in up to 9 s.

In the run with 67%, one prefix split only after 7 s. A leader ignores saturation for its first 5 s, so a transfer just before the flood's first report would explain that, but no log confirmed it.
None of ten floods in a further run, with a new prefix every 12 s, split late. That run served 57% at a load average of 325. In its worst flood the parts had reached other cells after 4 s, and the flood still got only 18,000 to 36,000 per second for 6 s more. The cause is not known.

## A fourth pass

The first runs had four cells of one EPYC CPU each, and 66,000 writes per second under a new prefix every 12 s. One such cell had served 35,000. Several clusters ran side by side, with at most 0.3% steal. No other tenant had an error.

Moves of empty parts took 1 to 2 s, against 0.25 s on an idle cell. So a variant paused the writes of all parts from the split on, also of those that stay, to free the CPU. A second variant also admitted no write to a paused part, so that clients would learn of the wait sooner.

| Build | Two clusters at once | Four at once | Two cells of a Xeon, 80,000 per second, a new prefix every 8 s |
| --- | --- | --- | --- |
| The fourth release | | 34% | |
| **Only a moving part pauses** | 87% | 26%, 42% | 89% |
| No pause | | 67% | 80% |
| All parts pause | | 24%, 44% | 91% |
| The same, without admission | 73% | 22%, 60% | 90% |

Each figure is the share that one run served. **Neither variant was kept.** Some of their moves took 0.3 s, but a profile showed the CPU still full during the pause, two thirds of it in the caches and their sockets. The caches refused 55,000 writes per second.

**Wrong guess: that four clusters can share 32 CPUs.** All four slowed down in the same seconds, some with a get p99 under 100 ms, so the disk is a suspect. In the one log that was read, a saturated cell applied 5,000 to 25,000 writes per second, so that flood was far more than twice its capacity. Four earlier runs of that kind, with a new prefix every 18 s, served 31 to 46%. Their logs showed what fails in such a cell:

- A move [ended because its writes waited](bugs/waiting-writes-abandon-move.md). That is fixed.
- A starved store lost its leaderships, or handed them off for its pauses, and with them three moves.
- Parts served 2,000 to 4,000 writes per second, which is below the rate from which a move pauses them. Their moves took 4 to 6 s.

The last runs alternated with the fourth release, on the two Xeon cells with a new prefix every 18 s. It served 75%, 81% and 94%, and the new build 82%, 94% and 84%. So **no gain is proven**. The command of the performance page was not run alone on a machine.

### What stands in the way now

- **Credit reacts within a second, and a move should take less.** In the first half second the clients put 40,000 writes into one cell. A flow's limit falls only after a round trip of that backlog, and only while all its replies are late. A client has one flow for all parts of the prefix. So the caches take and refuse the excess while the move needs the CPU.
- **Other tenants wait for the same CPU.** On the Xeon cells their get p99 was 10 ms before a flood, 250 to 670 ms in its worst seconds, and 10 to 90 ms once it had spread and left room. All nodes of a cell share one CPU, so the target of twice the earlier p99 is far away.
- **A leader's ticks stretch.** Its intervals of 0.5 s took up to 1.4 s, which delays the split and each report.
- **A cell can lack targets.** Between a split and the parts' first reports its load looks low, so the root names none. That delayed one flood's exports by 0.7 s.
