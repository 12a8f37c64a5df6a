# A hung backup directory blocks other backups and delays a store's exit

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The file system of a `file://` URL stopped answering during a backup. After that command was killed, a backup to another directory failed with "the store is writing other parts of a backup". A store still ran 40 s after SIGTERM. No data is affected.

**Cause.** A call to a file system cannot be cancelled, so the two export slots of the store stay taken, and closing waits for their workers.

**First verdict.** No fix was tried at first, because an abandoned call would keep its part's buffer, which the slots exist to bound, and each retry would add one.

**Fix.** Each call to a directory runs in a goroutine of its own, and the caller returns when its context ends. The goroutine copies through 32 KiB of its own, and loses its access to the part's buffer then. So it holds no part, and cannot write a reused buffer under the name of the old content. A directory with 16 abandoned calls refuses further ones.

**Cost.** One more copy of each file. A slot stays taken until the deadline of its request, 30 s by default.

**Tests.** `TestHungDirectoryEndsWithItsContext` and `TestAbandonedWriteCreatesNoFile`.
