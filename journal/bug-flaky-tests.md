# Tests that failed by chance

Found by an independent model-run study, which ran the suites on few cores and with other seeds. The CI script had failed
on an unchanged commit, and 17 of 86 seeds failed a scenario. Each test below assumed something that chance decides.

| Test | Assumption | Now |
| --- | --- | --- |
| `TestCertificateRoles` | The poll for new certificates does not fire between two lines. | The signal must cause a reload of unchanged files, which the poll never does. |
| `TestRangesSplitBySizeAndAbsentStoreCatchesUp` | 24,000 puts take under 90 s. | Each put has that timeout. |
| `TestBackupRestoresIntoAClusterOfAnotherShape` | An import of 64 MB takes under 90 s beside all other clusters. | It ran alone, until [a review](bug-import-tests-assumed-speed.md) found that weaker. |
| `TestEachDefectIsDetected` | Some key has no write in flight during a listing. On a starved machine all requests overlap, and an omitted prefix was not provable. | One more tenant lists keys that nobody writes. With 400 ms added to every hop, the detections rose from 18 to 560. |
| `TestDamagedFileRebuildsOnlyItsRange` | Two ranges' keys are in different files. | It writes both until they are. One separate flush was not enough in 4 of 100 seeds, because of compactions. |
| `TestLossOfFileIsFoundAtBoot` | A power loss leaves one manifest. | It loses all files of the pattern. |
| `TestMergeAbortsAndOnlyThenUnfreezes` | Two timeouts of 1 s end before one of 2 s. | The two overlap. |
| `TestWatchMovesToAnotherCache`, `TestRemovedCacheIsDisconnected` | The client watches the first cache. | They ask which one it watches. |
| `TestSilentCachesReceiveEachOperationOnce` | Random gaps of 1.5 s on average, and 3 s, stay under 5 s. | The pause is 4.5 s. |
| `TestRemovedCellRefusesAMoveThatItGrantedEarlier` | Cell 2 knows of cell 1 at once. | It waits for that. |
| `TestRangesSpreadOverCellsAndEveryDirectoryFollows` | 4, 3 and 5 ranges are the final spread. | It waits for an even one. |
| `TestAddedStoresGetTheirShareAndMovesStop` | No range is hot. The planner leaves a hot range to its leader, which the model lacked. | The model splits it. |
| `TestNoisyLoadRarelyCausesActions` | The first round of balancing has ended when the noise starts. All moves of 16 seeds fell into the first 12 of 2,000 plans. | Those are counted apart. Ten seeds together may have as many later moves as one had. |
| `TestRepairRespectsStatesAndBudgets` | Every range is large, so the budget admits three. | It adds up their sizes. |
| `TestRandomFloodSplitsAgainAfterRollover` | No part ends up at the threshold. A rollover in the middle of the samples leaves each at 0.95 of it. | No part may be 3% above it at any evaluation after the deadline. |
| `TestEqualHotRangesDoNotAlternateBetweenStores` | The noise never exceeds the hysteresis in 500 plans. It does once in about 2,500. | 50,000 plans may have one action in 1,000. The old test passed such a planner in 60% of seeds. |
| `TestDoublingEvensOutCoarseRangesAndStops` | None of 20 cells comes to rest at the edge of a tolerance. 3% do. | 5% of 400 may. The old test passed a planner with 7% in a quarter of the seeds, and the new one in about 7%. |

A second reader judged the new tests of noise, equal ranges, doubling and the rollover weaker than the old ones, because a rate allows what a
zero did not. So each old test stays unchanged beside its replacement. It is deterministic, and only a change to the planner or the split policy
can act as a new seed for it. If it then fails, the test beside it tells chance from a regression.

The balancer is a greedy search. In 19 of 2,400 model cells with 4 or 20 ranges it stops with a store 15 to 24% from the mean. That
costs only evenness, so it was left alone.

A second reader found two of the first repairs weaker than the tests they replaced. `TestLossOfManifestBesideAnOlderOne` now covers
the case that `TestLossOfFileIsFoundAtBoot` had met only by chance, and the damaged store of the repair scenarios has an intact file
of the other range again. The total time of the 24,000 puts is not bounded again, because that bound asserted the machine's speed.

Three older loosenings were traced too. `TestPowerLossOfAllReplicasAfterTruncation` and `TestAbsorbedRangeServesNoReadWhereMergeIsUnapplied`
wait only for the state in which their fault means something, and assert as much as before. The first also assumed that its last write is not
flushed at once, and now writes until that holds. The bound on the write outage that `TestScriptSuspendedControllerGrantsNoOutdatedLease` had lost is
back in `TestScriptSuspendedControllerDelaysNoRevocation`.
