# Quarantined data still blocks a rebuild just above the reserve (open)

**Found by** a repetition of the model-run test behind [the first fix](bug-disk-reserve.md).

**How it shows.** A store with a disk of 500 MiB, 60% full, quarantined its data. It received replicas until 93 MiB were free, and then no more. Three ranges were still under-replicated after 100 s. A second run passed.

**Cause.** The planner gives a store replicas only while it has well over its reserve free. The store deletes its quarantined data early only when it is at the reserve. Between the two limits neither happens.

**A fix left to try.** The controller could tell the store that a repair waits for its space, so that one limit decides both.

**Test.** `TestKnownBugQuarantinedDataBlocksTheRebuildJustAboveTheReserve`.
