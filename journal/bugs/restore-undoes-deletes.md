# A restore undid a delete of a key that it had yet to load

**Found by** an independent model-run test of the backup fixes, by reading the code.

**Symptom.** A client deleted a key during a restore, before the restore had loaded it. The restore succeeded, and the key existed. The manual says to keep clients away until a restore succeeds, but nothing enforces that.

**Cause.** A range records deletes only in an open span of its import history, and a restore opened none.

**Fix.** The entry that marks a range for the restore also opens all its keys, as [an import does](import-undoes-unrecorded-deletes.md), and the last entry marks them as loaded.

**Limits.** A delete from before that entry, as during the verification of the files, is an earlier write. Clients must still keep away, because they read an incomplete cluster and a put can prevent the repetition.

**Cost.** No further log entry. A restore during which clients delete more than about 1,000 keys that a range has yet to load now fails, and needs a new cluster.

**Test.** `TestRestoreUndoesNoDelete`.
