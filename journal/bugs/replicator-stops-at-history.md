# The replicator exited at the same change on every start

**Found by** an independent model-run test that followed up a lead.

**How it showed.** The destination was a restore of the source's backup. A labelled write of a key with versions ended each start with `has_versions`.

**Cause.** The replicator wrote without `versioning`.

**Fix.** After that reason it repeats the write with `VERSIONING_SUSPENDED`, which keeps the restored versions and adds at most one.

A second test found that it also exited under an account limit, because it started 1,000 copies at once and gave up at the first shed one. It now runs 32 per handler, and repeats after `resource_exhausted`.

**Tests.** `TestOnlyAShedCopyIsRepeated`, and `TestDestinationEqualsSourceAfterEachRun`, whose destination now starts with histories.
