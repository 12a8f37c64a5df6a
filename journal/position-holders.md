# Position holders: overlapping failures without an operator

## The problem

An independent model-run test injected machine and zone failures into real processes. Six kinds of event left ranges
down until `zephyr remove`, although each had a running majority and no disk was damaged. On six machines that happened
in 10 of 10 trials for zones that are cut off in turn, machines that are down in turn, a zone's loss during a reboot, and
a power loss with a machine or zone missing. It happened in 7 for a reboot 1 s after a zone's loss, and in 3 for a rolling
restart 1 s after a machine's death.

Two majorities of three voters share one disk. So a restarted voter beside a silent one cannot exclude its own rollback.
[Absences and the witnesses' proof](recovery-on-evidence.md) only move that wait to other events.

## The options

Each machine of that test runs a store, a witness and a cache, so six machines have six stores with a log each.

1. **Witnesses keep the log tail.** A commit needs two of three stores and two of three witnesses, which fsync the entry.
2. **Three log-only voters,** with quorums of four of six.
3. **An in-sync set.** A commit needs all its members, and a system range of six voters commits each change of it.
4. **Position holders.** The first three put every range on six machines. But a range need not *survive* an old disk beside
   a silent zone. It only has to *notice* it. For that the other machines need no entries and nothing per range, only the
   one number that says how far a store has synced. And if all three voters have an entry, they need not even that.

### Models

`test/model` has an explicit-state checker. Messages arrive at any time, and one disk is rolled back once.

| Model | Bounds | States | Result |
| --- | --- | --- | --- |
| Raft with option 4 | 2 terms, 2 entries, 3 campaigns | 23.7 million | Safe |
| The same | 3 terms, 1 entry, 3 campaigns | 28.9 million | Safe |
| One store and its holders | 5 holders, of which 2 are wiped; 2 frames | 12.0 million | Safe |
| The same | A change between two sets of 5; 2 frames | 26.7 million | Safe |
| The same | A change between two sets of 3, with one wiped; 3 frames | 24.3 million | Safe |
| Three of four voters, the smallest quorums that share two | 2 terms, 1 entry, 3 campaigns | 1.2 million | Safe |
| The same, with two log-only voters | 2 terms, 1 entry, 3 campaigns | 629,000 | Safe |
| Options 1 and 2, with six voters | 1 term, 1 entry; 2 terms exceed 22 GB | 235,000 and 308,000 | Safe |
| Option 3, with a correct system range | 2 terms, 2 entries | 3.5 million | Safe |

Without a rollback, options 1, 2 and 4 can commit again from every state of a model, with any zone or one machine down and all
other machines rebooted. Each of the six events ends like that.

Seventeen mutants of the models each break an invariant. Some findings:

- With one rollback, quorums that share two voters need no fence against acknowledgements from before a restart. They do
  need a booting voter to learn the term, or it wins one term twice.
- Options 1 and 2 make progress only if a full replica can fetch entries from a log-only one. Truncating a tail only
  removes such steps, so it costs availability and no safety. The models leave it out. Option 4 has no tail.
- Option 3 still waits if its set has two members, one is lost and the other reboots.

The models have no configuration changes, splits or merges. Option 4 does not touch those, and the simulation covers them.

### Cost

These are simulated times for 2,000 sequential puts to one range, on six machines 1.6 to 2.4 ms apart, with fsyncs of 0.2 to
1.5 ms. A lone write shares no message or fsync, so the counts are upper bounds. Messages are those among stores and
witnesses. Option 2 ran as six full voters. Option 1 ran as the old design with an fsync's delay before each witness's answer.

| Design | All up: p50 / p99, ms | Messages | Fsyncs | A zone down: p50 / p99, ms | Messages | Fsyncs | Failover after a kill, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Evidence only | 7.6 / 8.9 | 32 | 3.0 | 7.8 / 9.2 | 16 | 2.0 | 17 |
| 1. Witnesses keep the tail | 8.8 / 10.0 | 32 | 6.8 | 9.1 / 10.3 | 16 | 4.4 | 19 |
| 2. Six voters | 7.9 / 9.0 | 60 | 6.0 | 8.2 / 9.4 | 30 | 4.0 | 31 |
| 4. Position holders | 8.1 / 9.3 | 34 | 3.2 | 11.3 / 12.8 | 31 | 8.0 | 31 |

Option 3 was not built. With all stores up it exchanges what option 4 does. After any voter's failure its writes stop until
the controller has committed a change for each range.

## The choice

Position holders. They cost almost nothing while all voters are up, and that is when the cell is sized. They need no new
kind of replica, no change of a descriptor, and no controller in a failover. The system range keeps three voters. A store's
holders are its own state, so stores with and without them can share a range, which makes upgrades and shrinking cells simple.

The price is a slower write while a voter is down, and that a range with a voter down needs four of six machines. Options 1
and 2 have the second price too, and always.

A cell with holders records no absence, skips no terms, holds no votes and asks no witness for a proof. That code stays,
because smaller cells and clusters of version 4 need it.

## On real processes

All 16 events of that test recovered alone on six machines with colocated caches, in ten trials each. The longest outage was 1.6 s.
On three machines, seven of them need an operator. Each is one of the [necessary waits](../docs/recovery.md#waits-that-are-necessary).

The main workload ran on six stores and 12 cores at 270,000 arrivals/s, with a leader killed for 3 s in each run of 17 s. There were two runs each way, and no errors.

| | Server µs per operation | Slowest get, ms | Slowest write, ms |
| --- | --- | --- | --- |
| With holders | 34.7, 35.1 | 339, 84 | 356, 248 |
| Without, by `--node-flag store:--machine=m` | 34.6, 34.4 | 56, 52 | 166, 410 |

So holders cost about 1% of the CPU. Two runs do not tell what they add to a failover. The run with 339 ms had 3.4% steal, and the others under 1.5%.

With six stores on two saturated CPUs at 6,000 operations/s, an operation took 267 to 273 µs of server CPU with holders, and 265 to
268 without. The write p99 was 22 to 34 ms against 20 to 23, in three alternating runs each. A second series with a separate cache had 317 to 325 µs
against 304 to 328, and 42 to 45 ms against 31 to 40. The cost at peak load is unmeasured. A cell
of three stores has no holders.

Afterwards, the position of each sync went to three witnesses instead of all. With six witnesses, that is 9 messages per lone write instead of 18.

## An old disk on real processes

Each of 16 events of machines, zones and power ran on six machines, in each case with one more machine's disks rolled back or wiped. In a second
series a third store had been stopped for 3 s before, so that the latest writes were only on the old disk and a silent one. No trial lost a write or
read stale data. The ranges with both of those voters waited for the silent one, and the others served unless the controller had to wait too.

The check can fail: a binary that ignored the holders' answers lost writes in one of six power losses. After a single kill it lost none, because
a surviving leader also notices an old disk.

## What went wrong on the way

- **Every vote waited for the holders** in the first version. Then 17 tests of the controller failed, in which the three stores
  of one range are down and the system range has to elect a leader. So elections got the same rule as commits: all voters,
  or a protected majority. The model then showed two more rules: a vote names the position that it is for, and a proven disk
  still needs another voter's term.
- **A leader that reached one follower and no holders** kept its range for good. It now hands it off.
- **Two events still took 11 s** on real processes. A witness had returned while its revocation was pending, and had given up its
  ID: once because the controller's ping used the connection to its previous run, and once because a new controller did not know
  that the revocation could be cancelled. Its ranges then waited for the lease of another witness.
- **Caches waited 2 to 3 s for routes after a power loss** with a zone missing. The controller ran after 0.6 s, but each cache's search
  had spent 1.5 s on a silent store. A search now leaves a store that does not answer a ping in 250 ms.
- **A move waited 20 s for a learner** that its leader could not reach. Holders make all stores peers, and a store that any peer
  reaches does not count as down. The move now goes by the leader's own link.
- **Holders outlived their use,** as an independent model-run test found on real processes. Two dead machines stayed holders after their
  ranges had been repaired, so a third loss stopped a fully replicated cell. And a store that was down while three of its holders
  were drained could never change them. Dead holders are now dropped once the cell is fully replicated, and the controller tells a
  store which silent ones it has retired. That fix first gave the dead holders back at the next failure, so only a working store is ever added.

## Not built: a hand-over of positions

A store that has lost three holders while it was down [waits for both others](../docs/known-issues.md#a-returned-store-waits-for-both-of-its-remaining-holders). One could be enough if the remaining holders
took over the position of each that leaves. `TestHandOverOfPositionsIsSafeOnlyIfNoLostHolderReturns` has that design, with three holders and an ideal hand-over that is atomic and never fails.

- The first version lost a frame without any return: the store counted an answer from before the hand-over. An answer must name the holders that it covers.
- It is then safe in 70,504 states, provided that no lost holder returns.
- If one returns with its disk, it forms a quorum with one remaining holder, and the other then admits an old disk. The guarantees allow one or two to return.

So the remaining holders would also have to refuse the old set for good, which makes the hand-over a change of holders without their store, with a persistent record of its own. It would still not help if the three are lost at once, because
then nobody can read their positions. The wait takes four lost or failed stores besides the returning one, so it stays.

## Not built: a position in shared memory

A process that restarts without a reboot could prove its disk by a position in shared memory. That would end a rolling restart's wait
within 5 s of a machine's death, in a cell of any size. But the record says only how far the directory got *on this machine*. If it has
since run on another one, and its older copy is started here, the record proves a disk that has lost writes. Only a time limit or a new
assumption excludes that, so smaller cells keep the wait.
