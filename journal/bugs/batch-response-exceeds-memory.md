# The JSON responses of batches take a cache past its memory

**Found by** an independent model-run test of the shares of memory.

**How it shows.** 4 to 16 concurrent JSON batches of 350 gets, whose 8 KB of metadata needs escapes, took a cache of 128 MiB to between 158 and 167 MiB. The previous release reached 131 MiB.

**Cause.** A batch charged three times the protobuf size of its response, without a refusal, because its writes may have been applied. The 17 MB of JSON were counted only once they existed. It became worse when a batch began to return the memory of its operations early, which lets more batches run.

**A first fix was worse than the bug.** It reserved three copies of each result, with its escapes, before the result was encoded, and refused the gets that found no memory. By then all batches had filled the budget with their replies. With 16 connections the cache returned 67,000 plain objects in 10 s instead of 394,000. The results of writes were still charged without a refusal, and reached 140 MiB.

**Fix.** The copies are no longer needed. A batch whose copies do not fit an uncontended budget keeps only its replies, and encodes its response twice: once to find the size and any error, and once in parts of 64 KiB while the client reads. JSON that outgrows the reservation of a page is sent likewise. Calls that Connect serves, such as compressed ones and gRPC-Web, take the same path: Connect writes an empty message, and the writer replaces it.

Each row is one run of 5 s, with batches of 350 objects of 8 KB, nodes of 128 MiB, and all processes on four CPUs. The objects are counted from the size of the responses.

| Case | Objects at 721eff7e | Objects now | Peak now, MiB |
| --- | --- | --- | --- |
| Cache, plain gets, 4 connections | 221,000 | 302,000 | 119 |
| Cache, plain gets, 16 connections | 206,000 | 387,000 | 119 |
| Proxy, plain gets, 16 connections | 315,000 | 364,000 | 102 |
| Proxy, escaped gets | 52,000 | 70,000 | 104 |
| Proxy, escaped updates | 16,000 | 18,000 | 101 |
| Proxy, escaped pages | 98,000 | 80,000 | 105 |

The case that found the first fix's loss, with 16 connections for 10 s, returned 320,000 objects, against 60,000 with that fix in the next run. Beside another job, the cache peaked at 117 MiB for escaped updates, at 118 MiB for compressed batches, and at 124 MiB for escaped pages on 64 connections.

**Rejected on paper.** Reserving the copies before each get leaves room for one such batch at a time. A batch that waits for memory while it holds replies can deadlock with others, and keeps its part of the gate from quiet accounts. So an operation without memory is still refused, but before it is fetched.

**Cost.** A response in parts is encoded twice, which the pages with escapes show.

**Tests.** `TestEscapedObjectsAreReturnedWithinTheBudget`, `TestConcurrentBatchesReturnEveryObjectThatTheyFetch`, `TestEveryProtocolSendsALargeResponseInParts` and `TestClientThatLeavesEndsAResponseInParts`.
