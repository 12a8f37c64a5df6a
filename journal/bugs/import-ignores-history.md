# An import, and writes at the start of a restore, ignored version histories

**Found by** reading, and then shown by an independent model-run test.

**How it showed.** `zephyr import` took a bucket with only delete markers for empty, made deleted keys current, and left two null versions. A versioned put into a range that a
restore had yet to mark was accepted. The restore then dropped the backup's current version and succeeded.

**Cause.** Imports looked only at objects. A restore checked that the cluster was empty, and then marked the ranges without a condition.

**Fix.** The command refuses a bucket with a history. At version 6, imported records skip a key with a history, and files that cover one are refused. A range refuses a restore's marker
if it has issued a version. A put without `versioning` could also land above a history that was not loaded yet, so the marker of a backup that may have histories stops all puts and deletes.

**Cost.** The check of an import reads a second keyspace. A write at the very start of a restore now fails the restore, as one just before it always did.

A backup's counts do not show a key whose only version is current, so a part of version 6 says whether its range may have versions. Every part of version 5 counts as one that may.

**Tests.** `TestImportRefusesABucketWithOnlyDeleteMarkers`, `TestRestoreAcceptsNoWriteThatMissesAHistory`, `TestImportedFilesCoverNeitherHistoryNorGarbageFromVersion6` and
`TestRestoreMarkerIsRefusedAfterAClientsWriteFromVersion6`.
