# `status` showed a healthy cell that took no put

**Found by** a model-run experiment that applied 15 faults to real processes, and compared Get, Put and List with `status`, `verify`, `/readyz` and the gauges of the alerts.

**How it showed.** With one of three stores at its disk reserve, every put got `resource_exhausted`. `status` showed all nodes live and no degraded range. Only the gauge of `ZephyrDiskSpaceLow` told of it.

**Cause.** The controller knew of the full disk, but used that only to move replicas and for one event. By reading, the same held for a store that a recovery has fenced, which serves no range as its leader.

**Fix.** `status` prints a `FAULT:` line for each such store, and the status page shows it as critical.

**Not changed.** A full store stays ready, because it serves reads and the deletes that free its space. A cache that is cut off stays ready for the documented 30 s. A range whose three replicas were all damaged failed `verify` and counted as under-replicated. One that waited for two witnesses and a cache counted as under-witnessed, and had a `WAITING:` line once their leases had ended.

**Cost.** The field `store_faults` in `CellStatus`.

**Tests.** `TestStatusNamesAStoreWithAFullDisk` and `TestReturnedStoresKeepTheirReplicasUntilTheRecoveredRangeHasAMajority`.
