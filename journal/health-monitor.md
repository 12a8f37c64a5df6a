# One health monitor, and leaders with slow disks

## The problem

An independent model-run test delayed each fsync of a leader by 500 ms. The median put rose from 2 ms to over 500 for good, and `status` showed no fault. The store's degradation score had seven inputs, and the disk was none of them. A review counted 14 failure detectors. Stores and the controller both moved leadership, from different data, and the planner knew no links, so [a drain could wait for ever](bugs/drain-waits-for-broken-link.md).

## The design

[The manual](../docs/health.md) describes it. Package `health` has a `Monitor` per store, a `ConnectivityMatrix` with the pure `DeriveVerdict`, and one `Exclusion` that both sides use to turn a fault into a decision.

| Detector | Before | After |
| --- | --- | --- |
| Pair heartbeats | `liveness.Tracker` | `Monitor` |
| Degradation score | Its own counter, with four constants for four kinds of hold | `Monitor` and `Exclusion` |
| Log and apply stalls | A counter in the log writer, and one in the applier | `Monitor` for the log. The applier keeps its counter. |
| Slow disks | None | `Monitor` |
| Cache reachability | One function that read and changed the controller's state, with two timers | `DeriveVerdict` and `Exclusion` |
| Links between stores | None | `DeriveVerdict` |
| Ping and redial, hedge penalties, datagram silence | 3 | Unchanged: they act within a request, in clients too. |
| Raft timers | 1 | Unchanged. |
| Blocked commit gate, stalled replication | Two timers, and a third that came with position holders | One rule, `transferIfCommitIsStalled`, with a timeout per cause |
| Reverse pings, foreign voter pings | 2 | `Probe` |
| Controller's heartbeats, witness probes | 2 | Unchanged. Heartbeats and `Probe` give the matrix its `IsWorking`. |

So 14 mechanisms became 11, which now cover two more kinds of fault. Caches and witnesses have no `Monitor` yet. A later fix made [calls to a controller](bugs/status-and-remove-during-a-wait.md) ping a silent store, which is a twelfth.

## Choices

- **A relative threshold.** A disk is slow only beside most other stores. With a fixed threshold, a cell of slow or saturated disks would exclude every store. Heartbeats carry the running sync's duration too, so a stall of a shared volume shows on all stores at once.
- **Two speeds.** The usual 1.5 s would leave writes waiting for three syncs of 500 ms. So one sync of 250 ms suffices for a store that leads. Applied to followers too, that rule kept one from leading for 3 s after a slow replay. A sync is counted in ticks, so a paused process does not blame its disk.
- **An idle slow disk keeps syncing** empty batches, four times a second. Otherwise one late sync would be its last figure for ever.
- **A store counts as degraded only after a third of the delay.** The score did so at once, but a single sync of 20 ms is common, and would have made a store refuse transfers.
- **A hold ends when no other node is in service.** Otherwise two stores that relapsed earlier would pin the ranges on a third whose disk is slow now.
- **Not built: applying before the leader's own sync.** Raft already commits on two followers' syncs, but a replica applies only what it has synced. Lifting that lets the engine flush a state that is ahead of the log, which a boot takes for a snapshot. It needs a flush that waits for the log. With the hand-off, it would save one wait of 250 ms per fault.

- **Caches and witnesses rate only their clock,** against the controller's. A cache's pauses look like an overload, and unlisting it would move that overload to the other caches. The probes by which a store rates its witnesses, and a cache its stores, have stayed where they were: their results are inputs of the commit gate and of routing, not of a node's rating.

## Results

Real processes on three shared CPUs, with `strace` adding 500 ms to each fsync of the leader, one run each:

| | Before | After |
| --- | --- | --- |
| Median put, caches in their own processes | Over 500 ms | 2.1 to 2.7 ms |
| Longest put | | 209 ms |
| Longest put, get and list, with colocated caches and 20 keys | | 267, 58 and 106 ms |
| Errors | | 0 |

A get of a key whose write is in flight can still wait as long as that write, once.

No store handed off a range in two runs of 17 s that saturated those CPUs, one of the main job and one of an ascending flood. The stores shared one disk, so the thresholds are untested on separate disks under compaction.

## Slow gets when a colocated cache returns

The kill of a colocated node delays gets by about 40 ms, which is one hedge. Its return gave a slowest get of 39 to 133 ms in 12 runs at 150,000 to 170,000 arrivals/s. No cache logged such a get, so the time passes before a cache has read it. The three that were traced came 100 to 230 ms after the restart. Two had waited 60 ms in the client before their first attempt, and one was hedged only after 60 ms. The guess is that the new cache is busy with every client's handshake. [A later trace](node-return.md) found four causes.

## Tests

`TestLeaderWithSlowDiskHandsOffItsRanges`, `TestLeadersStayIfAllDisksAreSlow`, `TestStoreWithFlappingDiskIsExcludedForLongerEachTime` and those of package `health`. Scenarios that need a leader which stays with a slow disk now call `hideSyncLatencies`.

## False alarms on real machines

A run on 20 machines, with a zone cut off for 12 s, showed three.

- **Liveness flapped three or four times per pair of stores, for 1.5 s after the partition.** A store closes a silent connection and dials
  again, but the kernel keeps retransmitting the closed one. Its old heartbeats and its FIN then arrived after those of the new connection, and the
  receiver took them for the current state. The controller suspected a witness in the same way. Numbering the connections would have needed a rule in each receiver.
  Instead a dialer discards the output of a connection that it closes while TCP is retransmitting. The simulation still delivers such messages by default,
  because no safety rule may depend on this. With that default `TestNoNodeIsSuspectedAfterAPartitionHasHealed` counts 16 false verdicts, and with the discarding none. On real processes, a trial with two partitions had 8 to 10 before, and afterwards none in nine trials and 2 in one.
- **A controller that was cut off or paused logged live nodes as suspect, and began revocations** that it could not commit. It now logs a silent node, and counts
  a probe's ping, only after a ReadIndex round. In the simulation it had named all 11 other members.
- **A lone sync of 200 to 250 ms handed off six leaderships.** One store of six had five such syncs in two minutes. No store can know how long a running sync
  will take, so this is a trade: the threshold rose from 200–250 to 300–350 ms, and a disk that stays slow costs writes 0.1 s more, once. Applying before the leader's own sync would end the trade.

## Flapping links

A simulation let some links of a leader flap for 90 s, under 60 writes per second, with the controller balancing. No write failed. The table has the share of the last 30 s's writes that took over 100 ms.

| Links to | Down 0.2 s, up 0.8 s | 0.3 and 3 s | 1 and 1 s | 1 and 5 s | 3 and 10 s |
| --- | --- | --- | --- | --- | --- |
| All nodes | 0 | 9% | 0 | 0 | 0 |
| Both other stores | 0 | 9% | 1% | 0 | 0 |
| One store, or one cache | 0 | 0 | 0 | 0 | 0 |
| All witnesses | 20% | 9% | 30% | 10% | 4% |
| All caches | 20% | 9% | 50% | 18% | 3% |

A flapping port affects all nodes, and the store then loses its leaderships for good. Gaps of 0.3 s that are 3 s apart are below the monitor's threshold on purpose, and delay a write by at most their length.

The last two rows were a known issue. A cache reported a store only after a connection had failed, and an `Exclusion` needs more time with the fault than without.
With a cache and a witness on each store's machine, those links cannot fail alone.

Counting recurring silences in the cache was rejected, because an overloaded fleet has them on healthy links. [The fix](../docs/health.md#flapping-links) takes a silence only as a reason to probe. Three things keep an overload from counting:
the pings have their own connection, the store must have had no pause, and the verdict covers only a minority of the stores and unlists no cache. It needs no `Exclusion`, because the probe outlasts the leadership.

- **Counting the pings that a peer sends anyway** would miss short stalls. After one stall, a peer waits up to 660 ms before its next ping.
- **The first version found 3 of 6 witnesses flapping,** which is no majority. A store has a second stream to each witness, for its system ranges.

In the simulation, no write of the second 30 s is delayed any more, with either role and four patterns. On real processes with stalls of 0.3 s every 1.2 s, one run per role, the last delayed write came within 9 s.
A suspected link costs 20 pings per second for 30 s. A store on a host that pauses it every 30 s still keeps its ranges, and so does one with fewer than three stalls in that time.
`TestLeaderHandsOffWhileOnlyItsLinksToCachesOrWitnessesFlap` and `TestOnlyRecurringStallsOfTheNetworkCountAsFlapping` show it.

`TestFlappingLinksOfALeaderStopDelayingWrites` keeps five of the other cases.
