# A range with hundreds of reads could show no load

**Found by** CI, where `TestBenchSpreadsKeysOverRanges` counted 11 active ranges instead of 12.

**How it showed.** The test's two benchmarks ran 75 times each, three at once on four shared CPUs. Three of those 150 runs counted 11. A build that printed each listing of ranges showed that it was always the one range without writes. It had 0 reads per second in every listing.

**Cause.** A cache in a store's process reported one read in 64, chosen at random over all ranges, and only [the leader's counted](follower-reads-are-no-load.md). The range has about 230 reads per second on three replicas, so it got about one sample per second. Its rate jumped between 0 and 1,200, and sometimes a whole run had no sample. The controller takes such a range for cold, and may merge it.

An earlier change had raised the test's rate, which only made that less likely. A change of leader and the benchmark's monitor were suspected too, but the range kept its leader in the failed runs.

**Fix.** `LoadSampler` counts every read of each range, and chooses only the keys at random. So any read gives its range load within a second, on any replica. Only a change of leader can still lose the last half second of reads. None of 150 such runs failed afterwards.

**Cost.** A read that misses the cache makes one lookup in a table of the ranges that its loop has read in the last 250 ms.

**Tests.** `TestRangeWithOneReadHasLoad`, and `TestStoreLearnsTheLoadOfAnotherLoop`, which now requires the exact count. The test that failed is unchanged.
