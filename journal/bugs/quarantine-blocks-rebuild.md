# Quarantined data blocked a rebuild just above the reserve

**Found by** a repetition of the model-run test behind [the first fix](disk-reserve.md).

**How it showed.** A store with a disk of 500 MiB, 60% full, quarantined its data. It received replicas until 93 MiB were free, and then no more. Three ranges were still under-replicated after 100 s. A second run passed.

**Cause.** The planner gives a store a replica only if well over its reserve stays free. The store deleted its quarantined data early only when it was at the reserve. Between the two limits neither happened.

**Fix.** The planner's own test now decides. If a range has lost a replica and no live store has the space for it, the controller tells those stores. They then delete their quarantined data on the same evidence as at the reserve: every key of the cell has a leader and a working majority.

**Rejected.** A higher limit in the store leaves the same gap, because the planner's limit includes the size of the range.

**Cost.** One field in the heartbeat response. A store that is short of space gives up its quarantined data before the cell is fully replicated.

**Tests.** `TestQuarantinedDataYieldsItsSpaceToTheRebuild` and `TestQuarantinedDataStaysWhileTheRebuildHasSpace`.
