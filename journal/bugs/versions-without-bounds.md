# Replicas disagreed about the versions of an earlier build

**Symptom.** A cluster of 8da65ff7 with versions was stopped, one store with SIGKILL, and started with the build that [refuses writes without versioning](../unversioned-writes.md).
`verify` called the range inconsistent. A plain Put then destroyed a version on two replicas, and the third refused it. No release has versions, so only data of development builds was affected.

**Cause.** A range record without the set of versioned buckets was read as an empty set. The store that replayed its log built the set again, and the others did not.

**Fix.** A user range of version 5 stores even an empty set, and a record without one stands for all keys. A plain Put in such a range reads its key from then on. The outcome
of a write is the same for every superset, so the checksum leaves the set out.

**What remains.** If such a build has let a plain write destroy a version, and only some replicas replay that entry under this one, they refuse it and differ. A flag in every log entry would prevent that,
and was not worth its cost for data that no release has written. Stop those builds with SIGTERM while the cluster is idle.

**Found by** an independent model-run test. It passes with either build throughout.

**Test.** `TestRangeRecordWithoutVersionedBoundsProtectsEveryKey`.
