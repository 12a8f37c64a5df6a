# A restore undoes a delete of a key that it has yet to load (open)

**Found by** an independent model-run test of the backup fixes, by reading the code.

**Symptom.** A client deletes a key during a restore, before the restore has loaded it. The restore succeeds, and the key exists. The manual says to keep clients away until a restore succeeds, but nothing enforces that.

**Cause.** A range records deletes only in an open span of its import history, and a restore opens none.

**Test.** `TestKnownBugRestoreUndoesADeleteAheadOfIt`.
