# A hung backup directory blocks other backups and delays a store's exit (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The file system of a `file://` URL stopped answering during a backup. After that command was killed, a backup to another directory failed with "the store is writing other parts of a backup". A store still ran 40 s after SIGTERM. No data is affected.

**Cause.** A call to a file system cannot be cancelled, so the two export slots of the store stay taken, and closing waits for their workers.

**No fix has been tried.** An abandoned call keeps its part's buffer, which the slots exist to bound, and each retry would add one. A restart of the store, or the return of the file system, frees the slots.

**Cost.** None.

**Test.** `TestKnownBugHungDirectoryOutlastsItsContext`.
