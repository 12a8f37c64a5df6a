# Tests that failed by chance

Found by an independent model-run study, which ran the suites on few cores and with other seeds. The CI script had failed
on an unchanged commit, and 17 of 86 seeds failed a scenario. Each test below assumed something that chance decides.

| Test | Assumption | Now |
| --- | --- | --- |
| `TestCertificateRoles` | The poll for new certificates does not fire between two lines. | The signal must cause a reload of unchanged files, which the poll never does. |
| `TestRangesSplitBySizeAndAbsentStoreCatchesUp` | 24,000 puts take under 90 s. | Each put has that timeout. |
| `TestBackupRestoresIntoAClusterOfAnotherShape` | An import of 64 MB takes under 90 s beside all other clusters. | Under the race detector, a command is killed after 90 s without a new highest count of objects. A second reader found that weaker, so other runs keep the fixed 90 s. Running it alone was [found weaker](import-tests-assumed-speed.md). |
| `TestRestartedCacheReportsACellWithoutAController` | The controller has stepped down 1 s after it lost its majority. On 6 of 19 seeds it still answered. | Unchanged. It failed exactly when the surviving store ran the controller. Since `4aae8ef` a status waits for pending commits, here the new cache's registration, so that controller no longer answers. Without that wait, the same 5 of 20 seeds fail that put it on the survivor. |
| `TestEachDefectIsDetected` | Some key has no write in flight during a listing. On a starved machine all requests overlap, and an omitted prefix was not provable. | One more tenant lists keys that nobody writes. With 400 ms added to every hop, the detections rose from 18 to 560. A second reader found that tenant weaker, so `checker.TestOmittedPrefixIsFoundAmongWrites` covers written keys deterministically. |
| `TestDamagedFileRebuildsOnlyItsRange` | Two ranges' keys are in different files. | It writes both until they are. One separate flush was not enough in 4 of 100 seeds, because of compactions. |
| `TestBenchChecksEveryInterface` | The monitor's handshakes take less than the run's 0.5 s. It once saw no cache hit under `-race`, and this cause comes from reading. | The benchmark opens those connections before its clock starts, even with a short warm-up. The test is unchanged. |
| `TestLossOfFileIsFoundAtBoot` | A power loss leaves one manifest. | It loses all files of the pattern. |
| `TestMergeAbortsAndOnlyThenUnfreezes` | Two timeouts of 1 s end before one of 2 s. | The two overlap. |
| `TestWatchMovesToAnotherCache`, `TestRemovedCacheIsDisconnected` | The client watches the first cache. | They ask which one it watches. |
| `TestSilentCachesReceiveEachOperationOnce` | Random gaps of 1.5 s on average, and 3 s, stay under 5 s. | The pause is 4.5 s. |
| `TestRemovedCellRefusesAMoveThatItGrantedEarlier` | Cell 2 knows of cell 1 at once. | It waits for that. |
| `TestRangesSpreadOverCellsAndEveryDirectoryFollows` | 4, 3 and 5 ranges are the final spread. | It waits for an even one. |
| `TestRepairRespectsStatesAndBudgets` | Every range is large, so the budget admits three. | It adds up their sizes. |

A second reader found two of the first repairs weaker than the tests they replaced. `TestLossOfManifestBesideAnOlderOne` now covers
the case that `TestLossOfFileIsFoundAtBoot` had met only by chance, and the damaged store of the repair scenarios has an intact file
of the other range again. The total time of the 24,000 puts is not bounded again, because that bound asserted the machine's speed.

Three older loosenings were traced too. `TestPowerLossOfAllReplicasAfterTruncation` and `TestAbsorbedRangeServesNoReadWhereMergeIsUnapplied`
wait only for the state in which their fault means something, and assert as much as before. The first also assumed that its last write is not
flushed at once, and now writes until that holds. The bound on the write outage that `TestScriptSuspendedControllerGrantsNoOutdatedLease` had lost is
back in `TestScriptSuspendedControllerDelaysNoRevocation`. `TestScriptDeposedLeaderCannotInitializeWitnesses` keeps its 4 s of reads. It also passes with the
earlier 1 s, but every read is checked, and only the longer period lasts until the deposed leader has stepped down.

The race run still leaves out `storage/page` and `test/fleet`, whose own code starts no goroutine apart from parallel tests. The first passes under the detector, in 82 s.

## Later second readings

A model that had written none of these changes compared each with its version in `07d79ff`, and ran mutations against the new tests.

| Change | Verdict |
| --- | --- |
| `TestStoreThatForgotAConfirmedFreezeTakesASnapshot` | **Weaker.** It had lost the comparison of all replicas and the read of the left range's key. Both are back, and it passes on seeds 1 to 100. |
| `TestWatchMovesToAnotherCache` | **Weaker.** A client that watched every cache from the start passed. It may again watch only one, besides its seed. |
| `TestBackupToS3AndAnInterruptedRestore` | As strict. One exact exit code replaces another. |
| `TestReadableDeleteRemovesTheObjectOfALaggingDisk` | Can fail. Three cases do if another copy's logged deletes are ignored, and the other two if garbage records are. |
| `TestSalvageWithoutRangeRecordsHasLoggedImports` | Fails if logged imports are skipped. It also requires that the damage was noticed. |
| `TestKnownBugRestartedCellWaitsForDrainedWitnesses` | Fails if half of the witnesses suffice, which ends the wait. |
| The simulation's rollbacks, suspensions, file faults and lost witnesses | Stricter. The removed lines spared faults. The operator's removal of awaited stores has only moved. |
| The simulation's salvage check and options | Stricter. Salvage is now also checked after a disk has lost data, and only such runs excuse a span. Imports had started only after the faults. |
| The recovery mutants | As strict. Each of the seven removed lines has a successor of the same name. |
| `TestSilentVoterIsSkippedAfterTheDeadTimeout`, deleted | It required a skip on time alone, which can lose a write. `TestPowerLossWithALostStoreWaitsForTheOperator` and `TestSilentVoterIsSkippedOnProof` replace it, and `TestUndetectedOldDiskWaitsForItsPeer` now requires a veto. |
| The tests of `recover` | As strict. The refusal of a replica from before a split became a required success, with reads of both halves. The shorter dead timeout keeps the outdated cache entry readable, which the test requires first. |
| The repair scenarios' set-up, the gateway's fixture, the importer's bad lines, `TestRemovedCacheIsDisconnected` | As strict. No assertion or case was removed. |
| The planner's four tests below | Looser for one cell, which may now be 30% from the mean instead of 15%, and stricter in sum. They stay, because the exact limits are false for the unchanged planner on other seeds. The mutations below were not run again. The old tests have since been restored beside them. |

## The planner and the split policy

Five tests failed on 1 to 8 of 21 seeds of unchanged code. A first set of replacements was judged weaker, and the old tests stayed on seeds that
passed. The replacements now have limits near the measured means, and all pass with 0 to 20 added to their seeds. Because they allow a single cell more,
the planner's four old tests run beside them, with the seeds and limits of `07d79ff`, and so does the old count in `TestRepairRespectsStatesAndBudgets`. Those limits hold only for those seeds.

| Old test | Cause | Replacement |
| --- | --- | --- |
| Growth: `TestAddedStoresGetTheirShareAndMovesStop` with 4 and 20 ranges | The model did not split a hot range, which it now does. The search is greedy, and 0.6% of these cells stop with a store 15 to 29% from the mean. That costs only evenness. | `TestFewGrownCellsStayUneven`: at most 9 of 600 cells, and none beyond 30%. With 300 ranges the exact limit stays. |
| Doubling: `TestDoublingEvensOutCoarseRangesAndStops` | 2.2% of the cells come to rest at the edge of a tolerance. | `TestFewDoubledCellsStayUnsteady`: at most 35 of 1,000. |
| Noise: `TestNoisyLoadRarelyCausesActions` | It allowed 5 moves, and the first round of balancing has 5.5 on average. | `TestNoisyLoadRarelyMovesRangesOfSettledCells`: ten cells together may have 80 such moves, 1 later move and 100 transfers. The old test allowed one cell 50 transfers. |
| Equal ranges: `TestEqualHotRangesDoNotAlternateBetweenStores` | The noise exceeds the hysteresis once in about 2,500 plans, and the test had 500. | `TestEqualHotRangesRarelyMoveInALongRun`: at most 35 actions in 50,000 plans. |
| `TestRandomFloodSplitsAgainAfterRollover` | A rollover at 0.5 s, in the middle of the samples, leaves each part at 0.95 of the threshold. | `TestNoRangeStaysHotAfterARollover` has the exact assertions for the other three times and for three new ones. At 0.5 s no part may be 3% above the threshold after the deadline. |

The tables count the failures of the old test / of its replacement under mutations. The planner had 10 seed offsets, 1,000 apart. Except for doubling, its
replacements' counts apply the final limits to the figures that the runs logged. The limits were chosen after a first run of these mutations.

| Mutation of the planner | Growth | Doubling | Noise | Equal ranges | Any of the four |
| --- | --- | --- | --- | --- | --- |
| None | 0 / 0 | 4 / 0 | 4 / 0 | 1 / 0 | 7 / 0 |
| `relativeHysteresis` 0 | 0 / 0 | 4 / 1 | 2 / 0 | 10 / 10 | 10 / 10 |
| `relativeHysteresis` × 0.5 | 0 / 0 | 6 / 0 | 5 / 0 | 10 / 10 | 10 / 10 |
| `relativeHysteresis` × 0.9 | 0 / 0 | 5 / 0 | 5 / 0 | 7 / 10 | 9 / 10 |
| `minHysteresis` 0 | 0 / 2 | 6 / 0 | 3 / 0 | 3 / 10 | 7 / 10 |
| `minHysteresis` × 0.5 | 0 / 0 | 1 / 0 | 0 / 0 | 9 / 10 | 9 / 10 |
| `minHysteresis` × 2 | 5 / 10 | 9 / 10 | 7 / 2 | 0 / 0 | 10 / 10 |
| No `resumeTolerance` | 0 / 0 | 10 / 10 | 10 / 10 | 1 / 0 | 10 / 10 |
| `resumeTolerance` × 0.5 | 0 / 0 | 10 / 10 | 10 / 10 | 1 / 0 | 10 / 10 |
| `resumeTolerance` × 0.8 | 0 / 0 | 10 / 10 | 7 / 7 | 1 / 0 | 10 / 10 |
| `moveTolerance` × 0.5 | 0 / 0 | 6 / 0 | 9 / 10 | 1 / 0 | 10 / 10 |
| `moveTolerance` × 1.5 | 2 / 3 | 10 / 10 | 2 / 6 | 1 / 0 | 10 / 10 |
| `transferTolerance` × 1.5 | 0 / 0 | 10 / 10 | 9 / 10 | 1 / 0 | 10 / 10 |
| `splitTolerance` × 0.5 | 0 / 1 | 10 / 10 | 6 / 10 | 1 / 0 | 10 / 10 |
| `splitTolerance` × 1.5 | 10 / 10 | 10 / 10 | 4 / 0 | 1 / 0 | 10 / 10 |
| `minScoreRatio` 0, which stops all moves | 10 / 10 | 10 / 10 | 0 / 0 | 0 / 0 | 10 / 10 |
| `transferTolerance` × 0.5 | 0 / 1 | 4 / 0 | 2 / 3 | 1 / 0 | 5 / 4 |
| `resumeTolerance` × 1.5 | 0 / 0 | 0 / 0 | 4 / 0 | 1 / 0 | 5 / 0 |
| `minSizeRatio` 0 | 0 / 1 | 4 / 0 | 4 / 0 | 1 / 0 | 6 / 1 |
| Fluctuating ranges split | 0 / 0 | 3 / 0 | 4 / 0 | 1 / 0 | 7 / 0 |

The split policy had the offsets 0 to 20.

| Mutation of the split policy | Rollover |
| --- | --- |
| None | 5 / 0 |
| `minHotDuration` × 0.5 | 21 / 21 |
| `minHotDuration` × 2 | 21 / 21 |
| A range splits only at a load of 1.2 | 19 / 21 |
| `partLoad` × 0.5 | 0 / 21 |
| `partLoad` × 1.5 | 0 / 21 |
| `partLoad` × 2 | 21 / 21 |
| `maxSampleCount` / 8 | 4 / 17 |
| `partLoad` × 1.1 | 5 / 2 |
| `quantileTolerance` × 3 | 7 / 0 |
| `outlierFraction` 0 | 5 / 0 |

A replacement does not fail as often as its old test under every mutation, because it lacks the old test's failures by chance. Wherever an old test failed
at least 4 times more often than without a mutation, its replacement fails at least as often. The closest other case is the noise test with a doubled
`minHysteresis`, which two other replacements always detect. Neither set reliably detects the last four mutations of the first table or the last three of the second.
The limits are about three standard deviations above the means, so a change that acts like a new seed can still fail one, though rarely.

## Keys that leave a slow cache

`TestKeysLeaveSlowCacheAndReturn` failed on 15 of 20 other seeds once it had its limit of 14% back. Each client doubles its own penalty, from 100 ms. So the slow
cache's queue is longest in the first period, at up to 5.5 ms. Later the moved share varies with the number of overlapping penalties, and reaches 14.9% in one
period. After 20 s it is about 14% on average, and 17.5% was seen. A ninth is the least that must move, and no call fails, so the client was left alone. The test from before
hedging failed on 14 of 21 seeds too, at an assertion of zero.

The limits of 10 to 14% now apply to the six periods together, which have 12.3 to 13.5%. Their mean queue delay must be under 4 ms instead of 5. Each period
also has the old limits of 14% and 5 ms again, which hold for the test's original seed and not for all. The 14% count first attempts, because hedges did not exist then.

`TestKeysStayUnlessOneCacheIsSlowerThanAnother` allowed no moved attempt at 80% load, where random arrivals make a few hedges right. It now allows 0.1%, no more than
were overdue, and at most half of them first attempts. A new case at 40% load allows none. Both tests pass with 0 to 20 added to the seed.

## Gaps in other checks

| Gap | Now |
| --- | --- |
| The promise check ended each revocation beside a silent cache with an operator. | A second fault kills the cache, and writes must resume without one. That took 3.8 s with the check's lease of 1.5 s. With the cache paused instead, the fault fails as it should. |
| The promise check counted two results as "inconclusive". | A write that is acknowledged although the listed voters have no majority has its own count. It is excused only if the range has since moved or merged, because other voters may then have committed it, and the list does not show when they changed. `TestOnlyAChangedRangeMakesAProbeInconclusive` covers both. Moving ranges are still not probed. |
| The promise check runs no salvage. | It still does not. `TestOneDiskOfThreeIsEnough` and `TestSalvagedDiskCompletesTheBackupOfTheOtherCell` run it on the disks of real processes, and the simulation's `checkSalvage` after random faults. |
| `benchmarks/callers` retried `unavailable` up to 10,000 times, for no recorded reason. | That error fails the run again. All 24 phases with 1,024 callers passed at 1 s each on 7 busy cores, without any retry, so the first cause stays unknown. |
| The fleet test skips its overload step unless `-flood-rate` is given. | The step passes at 1,200,000, but takes a minute. `TestFleetRecoversFromTheOverloadOfOneCell` always runs it on slower machines, and requires that the flood causes failures. |
| The fleet test required only 33% of the capacity as goodput at twice the capacity, and 22% at three times. | It requires 70% in both, and has 75% and 98%. |
| `TestRangesSpreadOverStoresAndThenStay` stopped counting the system ranges. | Unchanged. The old assertion fails when one store wins both elections, as it does with the test's seed, because [placement does not balance them](../control-leads-without-a-bug.md). |
