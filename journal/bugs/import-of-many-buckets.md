# Deletes in other buckets stopped an import of more than 64 buckets

**Found by** an independent model-run test of the import fixes.

**Symptom.** The import failed with "clients have deleted too many keys", although no key of its input was deleted. No data was wrong.

**Cause.** An import opened its first 63 buckets separately, and the rest as one span, which included the buckets between them. A range recorded the deletes there. Once they exceeded 128 KiB and no bucket had two, it blocked the whole span.

**Fix.** An import opens one span, with a Bloom filter of its buckets, and a range records only the deletes that the filter accepts. A false positive only records a delete without need.

**A bug in the first fix,** which an independent model-run test found. The filters of eight parallel imports filled a history, which then dropped inputs and refused later imports. A full history now halves its largest filters first (`TestBucketFiltersDisplaceNoInput`), so they accept more buckets.

**Rejected.** A span for every bucket would overflow the history of a range at a few thousand buckets.

**Limits.** The filter has at most 32 KiB. By the formula, it accepts at most 0.24% of the other buckets for an input of up to 16,384 buckets, 4% at 40,000 and 37% at 100,000. Stopping an import takes deletes in about 1,000 accepted buckets of one range.

**Cost.** Two to four bytes per bucket in the history of each range, until the import ends. It saves up to 63 log entries per range.

**Tests.** `TestImportOfManyBucketsRecordsOnlyTheirDeletes` and `TestBucketFilterFollowsSplitsAndMerges`. `TestImportRecordsNoDeleteOfABucketBetweenItsOwn` examined the opened spans, and now examines the recorded deletes.
