# Deletes in other buckets stop an import of more than 64 buckets (open)

**Found by** an independent model-run test of the import fixes. [The fix](bug-import-undoes-unrecorded-deletes.md) covers inputs of up to 64 buckets.

**Symptom.** The import fails with "clients have deleted too many keys", although no key of its input was deleted. No data is wrong. `--recreate-deleted` completes it, without the protection of deletes.

**Cause.** An import opens its first 63 buckets separately, and the rest as one span, which includes the buckets between them. A range records the deletes there. Once they exceed 128 KiB and no bucket has two, `limitDeletes` blocks the whole open span.

**No fix yet.** A span for every bucket would overflow the history of a range, of 256 KiB, at a few thousand buckets, and a higher `maxOpenSpans` only moves the limit. Blocking single buckets changes how replicas apply a delete, and is bounded too. Neither was attempted. Divide the input into imports of at most 64 buckets.

**Test.** `TestKnownBugDeletesInOtherBucketsStopAnImportOfManyBuckets`.
