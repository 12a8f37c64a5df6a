# A versioned write during a restore lost a version

**Found by** the author of version history, who documented it as unsupported. A second reader asked for a refusal.

**Cause.** A restore skips a key that a client has written or deleted. A write with `versioning` should have made the backup's object noncurrent, but it saw no object, so that version was lost without an error.

**Fix.** While a range has an incomplete restore marker, its leader answers `unavailable` to every write that reads a history. The code is not `failed_precondition`, because an earlier attempt of the same write may still arrive after the restore. A range that `recover` has made from a survivor of that time is exempt, because no restore would complete its marker.

**Not covered.** The leader checks its applied state, so a write that precedes the marker's application is accepted. It races with the restore's check that the cluster is empty, as any other write does.

**Test.** `TestWritesOnVersionsWaitForTheEndOfARestore`.
