# Tests of imports and salvage were flaky or weakened

**Found by** a run under the race detector on a loaded machine, and two independent model-run reviews of changed tests.

| Test | Problem | Change |
| --- | --- | --- |
| `TestImportSpreadsOverCellsAndMovesNoExistingObject` | It failed in 2 of 5 copies that shared 2 cores. The importer had split its ranges and was slow to send its first chunk, so the controller balanced the range counts of the idle cells and moved the existing object. That move is right, and the test took it for the importer's. | Each cell first gets 64 empty ranges, so the ranges of the imports stay within the balancer's tolerance. The commands and the checks are the original ones. An earlier change excused any key that the balancer might have moved, which a review found weaker. |
| `TestBackupRestoresIntoAClusterOfAnotherShape` | It had been made to run alone. | It runs beside the other clusters again. |
| The simulation's import workload | Seeds with small ranges had 50 keys. | All have 1,500 again. Some reach hundreds of ranges, and take up to 50 s and 1.4 GB. All 571 seeds with imports up to 4,000 passed. |
| The simulation's salvage check | It excused listed spans in all seeds with imports, and passed no cluster ID. | Only a disk that has lost data excuses a key. |

**Cost.** Only tests changed, and some seeds take longer.
