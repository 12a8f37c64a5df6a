# Backups kept a delete that only a salvage had applied

**Found by** an independent model-run test of backups.

**How it showed.** After a power loss, a salvage to the regular URL applied a delete that only the leader's log had. The cluster was then restarted without that
leader, and the object stayed. Every later backup lacked it.

**Cause.** An increment took the position of the salvaged part for one in the range's history, and added only the later changes.

**Fix.** An online backup scans each part that may be salvaged. A mark on the part would have missed the salvages of released binaries, so the rule is the
reverse: every part of a partial backup may be salvaged, unless its manifest says that a running cluster has exported it. The command passes such a part as
incomplete, which stores of every release scan.

**Cost.** One scan of the spans that an earlier release's `--allow-partial` has exported, or that any has skipped. The format keeps its version.

**Tests.** `TestIncrementDropsTheUncommittedWritesOfASalvage` and `TestIncrementOfAnOnlinePartialBackupScansNothing`.
