# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, what failed, and
the choice. An entry describes the code of its time. [The manual](../README.md#documentation) describes the present.

## Consistency and recovery

- [How a cached read is proven fresh](witness-protocol.md)
- [The witness table](witness-table.md)
- [Revoking witnesses without a wait](witness-revocation.md)
- [Cached entries across a split](entries-across-splits.md)
- [Deduplication records](deduplication.md)
- [Wrong clocks and expired requests](wrong-clocks.md)
- [Recovery on evidence](recovery-on-evidence.md)
- [Damage to one file](file-damage.md)
- [A full disk](full-disk.md)
- [Nodes that are degraded and not dead](degraded-nodes.md)
- [Hedges and failure detection](failover.md)
- [Binding connections to a cluster](cluster-identity.md)

## The store

- [The store's design](store.md)
- [The replica as a state machine](replica-state-machine.md)
- [The Raft log: segments or a second Pebble instance](raft-log.md)
- [The cost of a write in the stores](write-path.md)
- [The stores' read path](read-path.md)
- [The cost per range](cost-per-range.md)
- [The cost of an idle store](idle-stores.md)
- [A store that returns under load](store-restart.md) (superseded)

## The storage engine

- [Which storage engine](storage-engine.md)
- [Table files, the block cache and direct reads](table-files.md)
- [Page encoding](page-encoding.md)
- [The merge policy of the storage engine](merge-policy.md)
- [The main job beyond memory](beyond-memory.md)
- [Listing behind deleted keys](deleted-keys.md)
- [Reads and writes around Pebble](state-engine.md) (superseded)
- [Pebble tuning for the miss path](pebble-tuning.md) (superseded)

## The request path

- [Speed of the main job](main-job-speed.md)
- [The event loop and the cost of the client edge](event-loop.md)
- [One batching policy](batching.md)
- [Where threads run](scheduling.md)
- [Garbage collection pacing](gc-pacing.md)
- [The cache's request path](cache-request-path.md)
- [The cache's entry table](cache-entry-table.md)
- [Memory access in the caches](cache-memory-access.md)
- [LIST pages](list-pages.md)
- [Overload and failover on real processes](overload.md)

## Clients and interfaces

- [The cost of the public Go client, and its collapse under large calls](go-client.md)
- [Batching within one client](client-batching.md)
- [Datagrams on the client edge](datagrams.md)
- [The cost of gRPC and HTTP/JSON](http-interfaces.md)
- [Limits on what a client can make a node hold](client-limits.md)
- [The garbage queue, and the gateway without a sweep](garbage-queue.md)
- [S3 gateway: freeing bytes without locks](s3-gateway.md) (its sweep is superseded)
- [S3 gateway: completing an upload without a transaction](s3-multipart-claim.md)

## Placement and fleets

- [Placement policy](placement.md)
- [Splitting by load](split-policy.md)
- [What the controllers persist](controller-state.md)
- [What limits a fleet](fleet-scaling.md)
- [Routing state in a large fleet](fleet-routing.md)
- [A simulated fleet](fleet-simulation.md)
- [Where a get waits between machines](fleet-hops.md)
- [Two billion keys](two-billion-keys.md)
- [Pacing between machines](fleet-pacing.md)
- [Overload that spreads in a fleet](fleet-overload.md)
- [A bulk load into many cells](fleet-preload.md)

## Operations

- [Import](import.md)
- [Backup, restore and salvage](backup.md)
- [Status without a controller, drain orders, and the removal of a cell](operations-in-outages.md)
- [An operator's PKI, probes and DNS names](own-pki-and-kubernetes.md)

## Tests, benchmarks and reviews

- [The simulation](simulation.md)
- [An independent check of the promises](promise-check.md)
- [Design review](design-review.md)
- [The local cluster and its tests](local-cluster.md)
- [Checking every answer while the benchmark runs](benchmark-checker.md)
- [Keeping the load generator out of the latency](benchmark-generator.md)
- [Preloading through ordinary puts](benchmark-preload.md)
- [Comparing with etcd and Valkey](comparisons.md)

## Past runs

- [The baseline](baseline.md)
- [The first release on one machine](first-release-performance.md)
- [Failure behaviour of the first release](first-release-failures.md)
- [Scaling of the first release](first-release-scaling.md)
- [The first release on many machines](first-release-fleet.md)
- [Comparisons of the first release](first-release-comparisons.md)
- [Faults on separate machines](faults-on-machines.md)
- [Runs after the change of storage engine](new-engine-runs.md)
- [The last runs of the second release](second-release-runs.md)
