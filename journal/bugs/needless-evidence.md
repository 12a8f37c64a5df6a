# Ranges waited for evidence that they did not need

**Found by** independent model-run tests of recovery, histories and replays. The first four waits took 30 s.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A range split beside a dead store, in a part that it had absorbed. | A merge did not extend the keys in which a new range is known to be younger than the boot. | A descriptor that is at least as new as all evidence extends them. | `TestSplitOfAnAbsorbedRangeNeedsNoEvidence` |
| A restart waited for a drained store that a lagging voter still listed. | A removed voter was treated like a current one, although only its term matters. | It is skipped after 2 s, with a gap in the terms and without witnesses. | `TestRestartNeedsNoLogOfARemovedVoter` |
| With five replicas, one new disk made a restart wait for a long-absent store. | Any lost voter made the absent ones count. | They count only if the others are no quorum. | `TestLostVoterOfFiveMakesNoAbsentVoterNecessary` |
| A store restarted just after another had died. | The skip waited for the dead timeout. | [It follows proof](skip-without-proof.md), after 2 s. | `TestSilentVoterIsSkippedOnProof` |
| The same happened in the first moments of a cell or a witness, and needed an operator. | The witness got its baseline only at the leader's next tick. | It gets it at once, which leaves two round trips. The case failed in 3 of 12 runs before, and in none of 32 after. | `TestRestartedWitnessGetsItsBaselineAtOnce` |
| A recovered range split just after a store had died, and the new range waited for that store. | The survivor's fence covered no keys until the next change of the descriptor. By reading, a merge that came as a snapshot did not extend it either. | The descriptor with which a replica starts extends the fence too. | `TestSplitOfARecoveredRangeNeedsNoEvidence` |

Taking over the absorbed replica's fence was a wrong guess. After a skip, that replica may be admitted although the
range had already split there again before the boot.

**Cost.** With five replicas of which one is lost and one absent, a third that goes down is awaited even if the absent one returns.

## A wait that is needed

Both followers restart, and the leader dies after it has announced a write that neither has. The two followers and the
witnesses are then in exactly the state in which one follower had acknowledged the write and its disk has lost it. The
range waits for the leader or `zephyr remove`. `TestWitnessThatKnowsALaterEntryLeavesTheSkipToTheOperator` shows the wait
and its end, and `TestUndetectedOldDiskWaitsForItsPeer` the write that it saves.

## Not explained

In 3 of 48 runs of an independent model-run test, some keys were unavailable for 5.0 to 7.1 s, against its limit of 5 s. Each run had broken links, and two or three
clusters shared four CPUs. In the longest, many merges were aborted just after a witness had been killed. All three outages ended without an operator. They were not repeated on idle CPUs,
and their cause is unknown.
