# A repeated import undid deletes after the restore of a cell

**Found by** an independent model-run test of the operator's tools.

**How it showed.** An import was killed when it had loaded keys only in one cell. Clients deleted some, and that cell was lost and restored. The repetition created them again.

**Cause.** A backup has no import history. The other ranges showed only an open span, so the repetition concluded that nothing had been loaded.

**Fix.** If any range knows an earlier run, a restored range counts as one that may have dropped its spans, and the command asks for `--recreate-deleted`.
Treating every restored range so would have refused all later imports there.

**Test.** `TestRepeatedImportUndoesNoDeleteOfARestoredCell`.
