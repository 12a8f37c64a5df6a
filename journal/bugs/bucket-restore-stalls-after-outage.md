# A bucket's restore stalled after an outage of 30 s

**Found by** an independent model-run test of backups.

**How it showed.** After two stores had been down for 35 s, the restore of a bucket with versions wrote nothing more, and failed at its timeout on a healthy cluster.

**Cause.** Each write kept its `first_sent_at` for all retries, and a store refuses one that is older than 30 s.

**Fix.** The writes have no deduplication record any more. [Their conditions](bulk-writes-cover-clients.md) fail once they have applied, and after any refusal the
command reads the key and continues from its latest version.

**Cost.** The printed count of written versions lacks a write whose reply was lost.

**Test.** `TestDelayedWriteOfVersionsImportHasNoEffect`.
