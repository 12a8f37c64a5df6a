# A restore or an import moved ranges to a lost cell

**Found by** an independent model-run test of the operator's tools. The third release has it too.

**Symptom.** A cell without keys was lost and removed with `remove --cell`. Although every range was healthy, `restore` and `import` failed with 0 of 15,000 objects loaded.

**Cause.** Both divide their ranges among all cells that are not draining, and a failed move ends them.

**Fix.** They omit a cell that has neither a controller nor a running store, unless all cells are like that. So does `scatter`. Both commands now load every object.

**Cost.** A cell that is down as a whole when a load begins gets none of its ranges.

**Test.** `TestCellWithoutARunningStoreIsListedOnlyIfThereIsNoOther`.
