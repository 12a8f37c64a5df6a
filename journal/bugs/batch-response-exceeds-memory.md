# The JSON responses of batches take a cache past its memory

**Found by** an independent model-run test of the shares of memory.

**How it shows.** 4 to 16 concurrent JSON batches of 350 gets, whose 8 KB of metadata needs escapes, took a cache of 128 MiB to between 158 and 167 MiB. The previous release reached 131 MiB.

**Cause.** A batch charged three times the protobuf size of its response, without a refusal, because its writes may have been applied. The 17 MB of JSON were counted only once they existed. It became worse when a batch began to return the memory of its operations early, which lets more batches run.

**Fix.** Each result of 1 KiB or more is reserved before it is encoded, with the escapes of JSON. A get that finds no memory gets `resource_exhausted`, like one beyond the 3 MiB of a response. The same case then peaked at 123 MiB.

**Cost.** Batches of plain objects of 8 KB are now fetched and then mostly refused once several run at that cache. With 16 connections it returned 67,000 objects in 10 s instead of 394,000, and with 4 connections 156,000 instead of 377,000. A variant that reserves only the results with many escapes returned 300,000, but peaked at 129 MiB. The right place to wait is the gate, whose estimate for a batch lacks the copies of its response.

**What remains.** The results of writes are charged without a refusal, because the writes have been applied. Batches of updates with such metadata reached 138 to 140 MiB.

**Tests.** `TestBatchReservesTheEscapesOfItsResultsBeforeItEncodesThem`, and `TestKnownBugEscapedResultsOfABatchOfWritesExceedTheBudget` for the writes.
