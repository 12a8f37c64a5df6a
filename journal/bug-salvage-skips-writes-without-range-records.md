# Salvage skipped conditional writes and imports if range records were damaged (partly open)

**Found by** an independent model-run test of the salvage fixes.

**Symptom.** With one flipped bit in the descriptors or the applied positions, and an intact log, the result lacked every conditional write and imported object since the last flush. The span was listed.

**Cause.** Such a log was replayed like one with a lost entry, after which nearly no condition has a known outcome.

**Fix.** If the log continues the state without a gap, the replay decides conditions as for an intact disk. An applied record has the exact version counter. A descriptor gives an interval that starts at the highest stored version, under the [assumption about `if_version`](bug-salvage-drops-decidable-writes.md). Counters follow splits and merges. The log of a merged range is no longer reached through the split that created it.

**What stays unknown.** Without positions, a condition is skipped if its version fits two puts, or if a delete of its key may already be in the state. All are skipped if descriptors and positions are both lost, or if tombstones or log frames are lost too.

**Open.** The records that an import has sent through the log since the last flush are skipped, and with them the later conditional writes of their range. Their outcome depends on the import history. That is lost with the descriptors, but it is readable if only the positions are damaged, and using it was not attempted. Import that input again after the restore.

**Tests.** `TestSalvageDecidesConditionsWithoutOneKindOfRangeRecord` and `TestKnownBugSalvageWithoutPositionsSkipsLoggedImports`. `TestSalvageWithoutRangeRecordsRepeatsNoStoredWrite` expected a successful `if_absent` put to be missing, and now requires it.
