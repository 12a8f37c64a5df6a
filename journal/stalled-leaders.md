# Stalled leaders, and two waits in scenarios

Three open points of earlier entries were tried again in the simulation.

**A leader that ran a tenth of the time kept its ranges.** With pauses of 90, 180 and 300 ms it still led after 30 s, because the
round trips that its peers measure in between are short. A store now also counts as slow while all its ticks are late, and
`TestLeaderThatRunsATenthOfTheTimeHandsOff` shows that. A first attempt counted any heartbeat interval that took 100 ms too long. That
moved the leader of `TestBusyHostCausesNoElection`, which runs half of the time. The fix costs a store that is starved of CPU its leaderships,
unless its peers are starved too.

Longer pauses, and delays that come only now and then, have [their own entry](bugs/intermittently-slow-leader.md). Two clocks of three that are wrong alike cannot be told from one wrong clock.

**Controllers that are elected without a fault.** In 10 minutes with 20 sudden pauses of the controller's store, pauses of up to
300 ms caused no election, 350 ms one, and 400 ms 19. So the elections on 275 machines fit a stall of 0.35 s, and no other
cause showed.

**Waits that were added to two scenarios.** Without them, `TestPowerLossOfAllReplicasAfterTruncation` failed 1 of 30 seeds and
`TestAbsorbedRangeServesNoReadWhereMergeIsUnapplied` 5. All six failed in the set-up: a follower had not truncated its log, or a
transfer was requested before the successor had acknowledged an entry. The waits hide no fault of the product. The two changed scripts of
`test/simulation` were not examined.

**A get without a write in flight that took 491 ms beside a paused leader.** A scenario reproduces it without any load, at 478 ms. The leader
acknowledges a write and is paused before its next message has told the followers of the commit. The write is no longer in flight for
its client, but only a leader can serve that key, so the read waits for the election. A key that was written earlier is served by a
follower at once. The wait is needed, because a follower cannot know that the entry is committed. Telling the followers first would add a
round trip to each write. `TestPausedLeaderDelaysOnlyReadsOfItsLastWrites` shows both reads. The run at 355,000 requests per second was not repeated,
so this is a sufficient cause and not a proven one, and it does not explain the 29 shed requests.
