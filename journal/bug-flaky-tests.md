# Tests that failed by chance

Found by an independent model-run study, which ran the suites on few cores and with other seeds. The CI script had failed
on an unchanged commit, and 17 of 86 seeds failed a scenario. Each test below assumed something that chance decides.

| Test | Assumption | Now |
| --- | --- | --- |
| `TestCertificateRoles` | The poll for new certificates does not fire between two lines. | The signal must cause a reload of unchanged files, which the poll never does. |
| `TestRangesSplitBySizeAndAbsentStoreCatchesUp` | 24,000 puts take under 90 s. | Each put has that timeout. |
| `TestBackupRestoresIntoAClusterOfAnotherShape` | An import of 64 MB takes under 90 s beside all other clusters. | It runs alone. |
| `TestDamagedFileRebuildsOnlyItsRange` | Two ranges' keys are in different files. | The second key is written after the store has stopped. A separate flush was not enough in 4 of 100 seeds. |
| `TestLossOfFileIsFoundAtBoot` | A power loss leaves one manifest. | It loses all files of the pattern. |
| `TestMergeAbortsAndOnlyThenUnfreezes` | Two timeouts of 1 s end before one of 2 s. | The two overlap. |
| `TestWatchMovesToAnotherCache`, `TestRemovedCacheIsDisconnected` | The client watches the first cache. | They ask which one it watches. |
| `TestSilentCachesReceiveEachOperationOnce` | Random gaps of 1.5 s on average, and 3 s, stay under 5 s. | The pause is 4.5 s. |
| `TestRemovedCellRefusesAMoveThatItGrantedEarlier` | Cell 2 knows of cell 1 at once. | It waits for that. |
| `TestRangesSpreadOverCellsAndEveryDirectoryFollows` | 4, 3 and 5 ranges are the final spread. | It waits for an even one. |
