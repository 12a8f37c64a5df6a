# An import trusted a history that disk format 3 had truncated

**Found by** an independent model-run test of the import fixes, by reading the code.

**Symptom.** An input was imported, clients deleted all its objects, and later imports overflowed the range's history, all before the upgrade. Repeating the first import afterwards created the objects again.

**Cause.** Only disk format 4 marks a history as truncated. The importer took the missing mark as proof that the input was new.

**Fix.** Format 3 raised the history's minimum sequence when it dropped a span, and otherwise only a restore raises it. So a minimum above the sequence of the last restore counts as truncation. A restore now records that sequence in every range. For a restore of format 3, the importer reads it from the ranges that the restore has loaded.

**Rejected.** Setting the mark at boot would give replicas different states for the same entries.

**Cost.** After a restore of format 3, an import into a range that the restore did not load asks every range once. It needs `--recreate-deleted` if no range has a span of that restore's last run, as after the restore of an empty backup.

**Tests.** `TestRepetitionAfterAFullHistoryOfThePreviousFormatIsRefused` and `TestImportAfterARestoreNeedsNoRecreation`.
