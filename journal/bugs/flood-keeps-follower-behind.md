# A flood keeps a slower follower behind, and the status does not show it

**Found by** an independent model-run test of overload.

**How it showed.** One follower ran for 15 of every 50 ms while an account flooded its range. It installed three to five snapshots and never caught up. When the leader was killed, puts failed for 10 to 12 s. The status had shown no under-replicated range in 13 of 15 samples.

**Cause.** Admission followed only the quorum's latency, so the flood ran at the speed of the two fast stores. `limitLogMemory` then truncated the entries that the third needed. Leaders reported such a store, but only the check of a maintenance read that report.

**Fix of the report.** A leader reports with the range's load whether a voter lacks an entry that has been committed for a second, and `AssessRange` counts that as under-replicated. The maintenance's rule, 1,024 entries or less than the log's start, was no use here: it holds for every follower right after an election, and says nothing about a range of large entries.

**Fix of the flood.** While a running voter lags, [`lagThrottle`](../../internal/store/lagthrottle.go) makes the store's write queue skip an account that is beyond its allowance, unless the voter lacks less than 0.4 s of the store's writes, besides those of its own latency. The flood then runs at the voter's speed. The hard part was to say who is heavy, because a slow follower must not cost a steady load anything:

| Rule | Why not |
| --- | --- |
| Wait for all voters, as the quorum's pipeline does. | A slow disk would slow every account. |
| Hold the account with most of a range's writes. | Ranges follow buckets, so most steady tenants have a range to themselves. |
| Hold only accounts that already wait for the quorum. | It misses a flood that the quorum can serve and the follower cannot. |
| Allow the rate that the leadership has seen. | A store with a slow disk hands off its ranges, so the leader beside a slow follower is usually new. |

These were rejected by reasoning, and not built. The allowance is instead twice the account's steady rate, which every store samples from the entries that it applies, as a follower too. The lag is summed over a store's ranges, so splits give a flood no more.

A first version stopped throttling whenever the lag fell below half of the window. The backlog in the queue then passed within one tick, and pushed the follower out of the log again. So the throttle stays for a second after it has last blocked a write. A second one overshot its window by the entries that were on their way to the quorum, so those count against it too.

An independent model-run test then found that a disk with syncs of 500 ms held a new load to the least allowance. An entry waits there for up to two syncs, which exceeded the fixed window, so each round shrank the rate and the window with it. The window now also covers twice the time between two falls of the lag. With 4 KB objects in one range, such a follower then took about 1,000 of 2,000 puts per second, which was the limit of Raft's 4 MiB in flight.
So a follower that the quorum is ahead of may now have twice the bytes of its round trip in flight, up to 32 MiB. In one run each, all 2,000 were then served beside syncs of 500 ms, and from the ninth second on beside syncs of 800 ms.

**Result.** In the same test on real processes, the follower installs no snapshot, and no put of the quiet account fails, also after the kill. That held in three runs of three. The main workload at 30,000 per second had no error beside a slow disk of 10 s or a pause of 3 s.

**Cost.** The flood is served at the follower's speed, and at a sixteenth of its rate while the follower receives a snapshot. Each applied entry costs one addition, and each 32 KiB one lookup in a map.

**What remains.** A steady load can outrun a voter, by design, and the range then counts as under-replicated. So can a flood of so many accounts that each stays within its allowance, and one that the store has served without a wait for several seconds before the voter slowed down. Imports and restores are not held back.

**Tests.** `TestFloodBesideASlowFollowerDoesNotProlongTheLossOfTheLeader`, `TestLastingFloodRunsAtTheSpeedOfASlowFollowerAndFailsNoQuietAccount`, `TestFloodLetsAReturningFollowerCatchUp`, `TestFollowerWithSlowSyncsLimitsNoAccount`, `TestFollowerWithALongRoundTripTakesMoreThanTheUsualWindow`, `TestSteadyLoadThatOutrunsAFollowerIsServedAndCountsAsUnderReplicated` and `TestStatusCountsAVoterThatLacksAnOldEntryAsUnderReplicated`.
