# The benchmark of a stale cache could end before its first check

**Found by** a run of the tests under the race detector, on a machine at three times its load.

**How it showed.** `TestBenchFailsCacheThatIgnoresWitnesses` failed once with "the cluster does not hold the complete preload".

**Cause.** By reading, the test is wrong. Its cache serves whatever it has fetched, and so could answer the read of the preload's marker from a replica that lagged.

**Fix.** The defect spares the markers' bucket. The test still requires that the checker finds stale reads of the workload's keys on every interface.
