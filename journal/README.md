# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, what failed, and
the choice. An entry describes the code of its time. [The manual](../README.md#documentation) describes the present.

## Consistency and recovery

- [How a cached read is proven fresh](witness-protocol.md)
- [The witness table](witness-table.md)
- [Revoking witnesses without a wait](witness-revocation.md)
- [Cached entries across a split](entries-across-splits.md)
- [Deduplication records](deduplication.md)
- [The end of the old request hash](old-request-hash.md)
- [Wrong clocks and expired requests](wrong-clocks.md)
- [Recovery on evidence](recovery-on-evidence.md)
- [Position holders: overlapping failures without an operator](position-holders.md)
- [Which recovery layers a small cell still needs](recovery-layers.md)
- [Damage to one file](file-damage.md)
- [A full disk](full-disk.md)
- [Nodes that are degraded and not dead](degraded-nodes.md)
- [Rebuilding a system range under a new epoch](system-range-rebuild.md)
- [A fenced witness counts as an acknowledgement](fenced-witnesses.md)
- [Maintenance: who decides that a machine may stop](maintenance.md)
- [One health monitor, and leaders with slow disks](health-monitor.md)
- [The slowest requests when a node fails and returns](node-return.md)
- [Hedges and failure detection](failover.md)
- [Binding connections to a cluster](cluster-identity.md)

## The store

- [The store's design](store.md)
- [Tables for calls, writes and keyspaces](operations-and-keyspaces.md)
- [Update, revisions and the stored object](update-and-revisions.md)
- [Version history](version-history.md)
- [Writes without versioning to a key with versions](unversioned-writes.md)
- [Attachments](attachments.md)
- [Scans and the speed of an aggregate](scan.md)
- [Batch as calls of their own](batch.md)
- [The replica as a state machine](replica-state-machine.md)
- [The Raft log: segments or a second Pebble instance](raft-log.md)
- [The cost of a write in the stores](write-path.md)
- [Applying on the loop, and a cheaper memtable search](apply-on-the-loop.md)
- [Announcing after the sync](announce-after-sync.md)
- [Cheaper lookups and insertions in the engine](lookups-and-insertions.md)
- [The stores' read path](read-path.md)
- [The cost per range](cost-per-range.md)
- [Many ranges, six stores and floods](other-layouts.md)
- [The cost of an idle store](idle-stores.md)
- [A store that returns under load](store-restart.md) (superseded)

## The storage engine

- [Which storage engine](storage-engine.md)
- [Table files, the block cache and direct reads](table-files.md)
- [Page encoding](page-encoding.md)
- [The merge policy of the storage engine](merge-policy.md)
- [Measuring what deletes and overwrites have made obsolete](overwritten-bytes.md)
- [Keeping the filters in memory](filter-memory.md)
- [Several merges at once](parallel-merges.md)
- [The main job beyond memory](beyond-memory.md)
- [Listing behind deleted keys](deleted-keys.md)
- [Reads and writes around Pebble](state-engine.md) (superseded)
- [Pebble tuning for the miss path](pebble-tuning.md) (superseded)

## The request path

- [Speed of the main job](main-job-speed.md)
- [The event loop and the cost of the client edge](event-loop.md)
- [One batching policy](batching.md)
- [Where threads run](scheduling.md)
- [A cache in its store's process](colocation.md)
- [The hit rate](hit-rate.md)
- [Doubling the main job's rate](request-path.md)
- [Where the main job's time goes](time-budget.md)
- [Waking fewer threads](wake-ups.md)
- [The client waits, instead of the cache](client-held-batches.md)
- [A dense loop asks all three witnesses](three-witness-checks.md)
- [Recovering from a stall](stall-recovery.md)
- [Garbage collection pacing](gc-pacing.md)
- [The periodic spikes were garbage collections](garbage.md)
- [The cache's request path](cache-request-path.md)
- [The cache's entry table](cache-entry-table.md)
- [Memory access in the caches](cache-memory-access.md)
- [LIST pages](list-pages.md)
- [Overload and failover on real processes](overload.md) (its limits are superseded)
- [Admission queues and credit](admission.md)
- [Account limits, background requests and slow requests](account-limits.md)

## Clients and interfaces

- [The cost of the public Go client, and its collapse under large calls](go-client.md)
- [Batching within one client](client-batching.md) (its adaptive delay is superseded by the packet budget)
- [Datagrams on the client edge](datagrams.md)
- [One client for a machine: the proxy](proxy.md)
- [One client on several loops](client-loops.md)
- [The cost of gRPC and HTTP/JSON](http-interfaces.md)
- [A gate for floods over gRPC and JSON](http-gate.md)
- [Shares of memory by account and destination](memory-shares.md)
- [A cold start of thousands of clients](cold-start.md)
- [Limits on what a client can make a node hold](client-limits.md)
- [The change queue](change-queue.md)
- [The garbage queue, and the gateway without a sweep](garbage-queue.md)
- [S3 gateway: freeing bytes without locks](s3-gateway.md) (its sweep is superseded)
- [S3 gateway: completing an upload without a transaction](s3-multipart-claim.md) (superseded)
- [S3 gateway: versions, locks and uploads under one key](s3-versions-and-attachments.md) (its generation timer is superseded)
- [S3 gateway: telling copies of the directory apart without a cluster-wide key](s3-writer-records.md)

## Placement and fleets

- [Placement policy](placement.md) (its potential is superseded)
- [Balancing against capacity](capacity.md)
- [Scattering in all cells at once](scatter.md)
- [Moving a small range quickly](fast-moves.md)
- [Failure domains as constraints](failure-domains.md)
- [Splitting by load](split-policy.md)
- [What the controllers persist](controller-state.md)
- [What limits a fleet](fleet-scaling.md)
- [Routing state in a large fleet](fleet-routing.md)
- [A simulated fleet](fleet-simulation.md)
- [Packets, peers and timers in the shapes of real fleets](fleet-shapes.md)
- [Fleet tests that depended on their seed](fleet-seeds.md)
- [The packet budget](packet-budget.md)
- [Commits that slow down without a queue](slow-commits.md)
- [Machines that their hosts slow down](slow-hosts.md)
- [Where the time goes at the full size](fleet-time-budget.md)
- [Runs of the fourth version between machines](fleet-runs.md)
- [Where a get waits between machines](fleet-hops.md)
- [Two billion keys](two-billion-keys.md)
- [Pacing between machines](fleet-pacing.md)
- [Overload that spreads in a fleet](fleet-overload.md) (its congestion estimate is superseded)
- [A bulk load into many cells](fleet-preload.md)

## Operations

- [Import](import.md)
- [Backup, restore and salvage](backup.md) (its salvage is superseded)
- [Backups that cost what has changed](incremental-backups.md)
- [Backups and restores of a fleet](fleet-backups.md)
- [The keys of a lost cell](lost-cells.md)
- [An exact salvage](exact-salvage.md)
- [Status without a controller, drain orders, and the removal of a cell](operations-in-outages.md)
- [Rolling upgrades, and cluster-wide settings](rolling-upgrades.md)
- [An operator's PKI, probes and DNS names](own-pki-and-kubernetes.md)

## Tests, benchmarks and reviews

- [The simulation](simulation.md)
- [Progress during lasting faults, and the controller's verdicts](lasting-faults.md)
- [A second reading of changed tests](test-strictness.md)
- [An independent check of the promises](promise-check.md)
- [The last checks of the fourth release](final-checks.md)
- [Design review](design-review.md)
- [The local cluster and its tests](local-cluster.md)
- [Checking every answer while the benchmark runs](benchmark-checker.md)
- [Keeping the load generator out of the latency](benchmark-generator.md)
- [Preloading through ordinary puts](benchmark-preload.md)
- [Comparing with etcd and Valkey](comparisons.md)

## Past runs

[fleet-results/](fleet-results) has the result files of the runs on many machines.

- [The baseline](baseline.md)
- [The first release on one machine](first-release-performance.md)
- [Failure behaviour of the first release](first-release-failures.md)
- [Scaling of the first release](first-release-scaling.md)
- [The first release on many machines](first-release-fleet.md)
- [Comparisons of the first release](first-release-comparisons.md)
- [Faults on separate machines](faults-on-machines.md)
- [Runs after the change of storage engine](new-engine-runs.md)
- [The last runs of the second release](second-release-runs.md)
- [The main job and its failures, before the last changes](score-runs.md)

## Bugs

Each bug has one entry: who found it, how it showed, its cause, the fix and the test. [The known issues](../docs/known-issues.md) list the open ones. [An exact salvage](exact-salvage.md) supersedes the fixes of the entries `bugs/salvage-*.md`.

- [Leads about the controllers that showed no bug](control-leads-without-a-bug.md)
- [What the correctness fixes cost](cost-of-fixes.md)
- [Destructive actions in the controllers and commands](destructive-actions-in-controllers.md)
- [What a store deletes, and on what evidence](destructive-actions-in-stores.md)
- [Stalled leaders, and two waits in scenarios](stalled-leaders.md)
- [An abandoned import keeps its span open, which loses no data](bugs/abandoned-import.md)
- [An abandoned upload made a cache refuse all large batches](bugs/abandoned-upload-blocks-batches.md)
- [A majority did not serve because one of its voters was absent](bugs/absent-voter.md)
- [AckGarbage shed itself, and hid partial effects](bugs/ack-garbage-sheds-itself.md)
- [Acknowledged changes withheld garbage](bugs/acknowledged-changes-withhold-garbage.md)
- [A store that was added to a full cell stayed empty](bugs/added-store-stays-empty.md)
- [A test of added stores required a bound that the placement does not have](bugs/added-stores-test-overstates.md)
- [Another node at its address retired an intact store](bugs/address-retires-intact-store.md)
- [An adopted snapshot ended an upload without its object](bugs/adoption-ends-unfinished-upload.md)
- [A merge, split or migration cleared the alarm for inconsistent replicas](bugs/alarm-is-cleared-by-merge.md)
- [An appended authority was silently ignored](bugs/appended-authority-is-ignored.md)
- [A store that caught up on attachments exceeded its memory in every boot](bugs/apply-batch-has-no-write-bound.md)
- [Ascending keys of a hot prefix are limited to one range](bugs/ascending-keys-stay-in-one-range.md)
- [A location that passed from the object to an attachment became garbage](bugs/attached-location-is-enqueued.md)
- [`--attachment` dropped a null condition and truncated base64](bugs/attachment-flag-is-lenient.md)
- [One replica that awaited a snapshot blocked all checkpoints](bugs/awaited-snapshot-blocks-checkpoints.md)
- [Backups kept a delete that only a salvage had applied](bugs/backup-builds-on-salvage.md)
- [A backup to a full destination exited with 4](bugs/backup-exit-code.md)
- [A hung backup directory blocks other backups and delays a store's exit](bugs/backup-hung-directory.md)
- [The garbage records of one key came from several moments of a backup](bugs/backup-keeps-acknowledged-garbage.md)
- [A backup's listings of ranges grow with the square of the cells](bugs/backup-lists-every-cell.md)
- [A power loss removed backups whose URL needed two new directories](bugs/backup-new-directories-not-durable.md)
- [A range of similar objects was never backed up](bugs/backup-of-similar-objects.md)
- [An incremental backup built on damaged files](bugs/backup-on-damaged-base.md)
- [Backups succeeded on a damaged file](bugs/backup-trusts-reused-files.md)
- [An unreadable sector in the log or the manifest was a crash loop](bugs/bad-sector-at-boot.md)
- [One unreadable sector caused a crash loop or endless retries](bugs/bad-sector.md)
- [A `zephyr batch` that had timed out applied 35 s later](bugs/batch-command-without-identity.md)
- [The JSON responses of batches take a cache past its memory](bugs/batch-response-exceeds-memory.md)
- [One batch was shed on a slow machine](bugs/batch-shed-on-slow-machine.md)
- [A batch is refused as a whole for the account of its first operation](bugs/batch-shed-with-first-account.md)
- [`bench` could count the servers' work from before the measured interval](bugs/bench-counts-warm-up.md)
- [The generators of `bench` divided an import differently, and left gaps](bugs/bench-preload-has-gaps.md)
- [A store panicked at boot after the removal of a replica](bugs/boot-panics-after-removal.md)
- [One broken link kept a range frozen](bugs/broken-link-keeps-range-frozen.md)
- [One broken S3 response ended a backup or a restore](bugs/broken-s3-response.md)
- [A resumed restore of a bucket dropped garbage entries, and a long history took quadratic time](bugs/bucket-restore-drops-garbage.md)
- [A bucket's restore revived the intent of a committed upload, and undid early deletes](bugs/bucket-restore-revives-attachments.md)
- [A bucket's restore stalled after an outage of 30 s](bugs/bucket-restore-stalls-after-outage.md)
- [A bucket's restore succeeded although its bytes were shared or being collected](bugs/bucket-restore-without-bytes.md)
- [The promise check tolerated failed imports, backups and restores](bugs/bulk-commands-beside-faults.md)
- [One stopped node of any cell failed imports and restores](bugs/bulk-load-needs-every-cell.md)
- [A restore or an import moved ranges to a lost cell](bugs/bulk-load-waits-for-lost-cell.md)
- [`versions import` and a bucket's restore wrote above clients' versions, and again after deletes](bugs/bulk-writes-cover-clients.md)
- [A restored object had no bytes, and a wrong clock shortened the retention](bugs/bytes-freed-too-early.md)
- [A cache exited before its load balancer noticed](bugs/cache-exits-before-health-checks-fail.md)
- [A cache kept an outdated span for good](bugs/cache-keeps-outdated-span.md)
- [Caches that could not reach the store of the controller went unnoticed](bugs/caches-cut-off-from-controller.md)
- [`restore --cell` reported that all keys serve, although their new cell was lost too](bugs/cell-restore-reports-lost-keys.md)
- [One damaged file made the restore of a cell refuse the intact backup](bugs/cell-restore-skips-verification.md)
- [The restore of a cell succeeded without having loaded anything](bugs/cell-restore-trusts-incomplete-listing.md)
- [A cell without witnesses stopped at the loss of one store](bugs/cell-without-witnesses.md)
- [A certificate that became valid later was never loaded](bugs/certificate-not-yet-valid.md)
- [A suspended write removed a version, and no change had it](bugs/change-lacks-removed-null-version.md)
- [The backlog in Go clients outlasted a flood](bugs/client-backlog-outlasts-flood.md)
- [A chosen bucket name shared another account's queue in a client](bugs/client-hashes-accounts-with-public-key.md)
- [A client failed for good after nine adjacent cells were removed](bugs/client-keeps-span-of-removed-cell.md)
- [The Go client started calls that had expired](bugs/client-starts-expired-calls.md)
- [A client stays with its only listed cache after that is cut off](bugs/client-stays-with-cut-off-cache.md)
- [Errors outlasted a flood because two waits in the client added up](bugs/client-waits-add-up.md)
- [A Go client kept the routing of an isolated cache](bugs/client-watches-isolated-cache.md)
- [Garbage collectors starved all other requests of a cache with a low limit](bugs/collectors-starve-progress-check.md)
- [The commands weakened a write's protection](bugs/command-write-flags.md)
- [A commented-out certificate prevented a node's start](bugs/commented-certificate-prevents-start.md)
- [The only voter with enough links does not take over](bugs/connected-voter-does-not-take-over.md)
- [One sender could hold all connections](bugs/connection-lockout.md)
- [A connection to the wrong witness blocked writes for good](bugs/connection-to-another-witness.md)
- [One busy key or unavailable range stalled a consumer](bugs/consumer-stalls-behind-one-span.md)
- [The manual contradicted itself](bugs/contradicting-promises.md)
- [The records of copies made a verified backup impossible to restore](bugs/copy-records-exceed-frame.md)
- [A current disk was quarantined after a boot from an old image](bugs/current-disk-taken-for-old.md)
- [One damaged page during a replay cost the whole store](bugs/damage-during-replay.md)
- [Damaged leaders were never repaired while every store had damage](bugs/damaged-leaders-never-repaired.md)
- [Two damaged stores could give up their data together](bugs/damaged-stores-rebuild-together.md)
- [One damaged file of a system range made a store discard all its replicas](bugs/damaged-system-range-retires-store.md)
- [Datagrams hid a dead TCP connection from the Go client](bugs/datagrams-hide-dead-stream.md)
- [A dead learner kept three running voters from an election](bugs/dead-learner-blocks-election.md)
- [Plain deletes used up the disk reserve](bugs/deletes-outrun-compactions.md)
- [A cache forwarded the requests of its own healthy range to a lost cell](bugs/denied-route-is-never-retried.md)
- [A deposed controller replaced healthy witnesses](bugs/deposed-controller-replaces-witnesses.md)
- [A deposed controller left Go clients only its own cache](bugs/deposed-controller-unlists-caches.md)
- [A destroyed voter returned, and its store gave up an intact disk](bugs/destroyed-voter-returns.md)
- [`Dial` failed while any cache was paused](bugs/dial-fails-beside-paused-cache.md)
- [`Dial` failed before its deadline](bugs/dial-fails-early.md)
- [Differing `--witness-lease` values gave stale reads](bugs/differing-leases.md)
- [Stores used up their own disk reserve](bugs/disk-reserve.md)
- [The new limits took distance and pauses for queues](bugs/distance-counts-as-queue.md)
- [A distant controller was always asked last](bugs/distant-controller-is-asked-last.md)
- [Two more paths deleted the last copy of a lost write](bugs/diverged-replica-deleted.md)
- [A drain released stores whose votes a migrated range still needed](bugs/drain-ends-before-migration.md)
- [`drain` ended too early or too late](bugs/drain-ends-early-or-late.md)
- [`drain` called a store drained that held 13 ranges](bugs/drain-of-another-cells-node.md)
- [`remove` failed when repeated, and drain orders were lost](bugs/drain-orders-are-lost.md)
- [`drain` did not say that too few stores remain](bugs/drain-stalls-without-reason.md)
- [Drains left a store that was down without a majority of its holders](bugs/drain-strands-store-without-holders.md)
- [A drain waits while the link between two other stores is broken](bugs/drain-waits-for-broken-link.md)
- [`drain` reported stores as drained that were still needed](bugs/drain-without-evidence.md)
- [A drained change queue stayed full](bugs/drained-change-queue-stays-full.md)
- [The restore of a bucket succeeded without the objects that an interrupted run had loaded](bugs/emptied-bucket-restore-skips-keys.md)
- [An empty bucket argument discarded the changes of all buckets](bugs/empty-bucket-argument.md)
- [Errors during a backup](bugs/errors-during-backup.md)
- [A cell that large ranges overloaded evenly gave up none](bugs/even-overload-moves-nothing.md)
- [The simulation's last pass over the garbage exceeded its timeout](bugs/final-garbage-pass-timeout.md)
- [`upgrade finalize` ignored witnesses and caches that were down](bugs/finalize-ignores-departed-nodes.md)
- [Deletes of finished keys, or of an abandoned import's, blocked an import for good](bugs/finished-keys-block-import.md)
- [An upgrade out of order revoked witnesses within their leases](bugs/first-release-leases.md)
- [A scenario assumed that a replay takes at most 500 ms](bugs/flaky-frozen-range-scenario.md)
- [Tests that failed by chance](bugs/flaky-tests.md)
- [Clients that read no replies stalled the others on a slow cache](bugs/flaky-unread-objects.md)
- [The probes for flapping links add to an overload](bugs/flap-probes-add-to-overload.md)
- [The one store without a pause is blamed for stalling witnesses](bugs/flapping-blames-store-without-pause.md)
- [The flag for flooded stores ended the clients' affinity in a cell of three](bugs/flood-flag-ends-affinity.md)
- [A flood over many ranges starved a quiet account](bugs/flood-gets-share-per-range.md)
- [A flood keeps a slower follower behind, and the status does not show it](bugs/flood-keeps-follower-behind.md)
- [A flood's own queue passed for a slow disk](bugs/flood-raises-base-latency.md)
- [A flood of large objects fails quiet accounts of the same client or proxy](bugs/flood-takes-connection-memory.md)
- [Reads that a follower serves do not count as a range's load](bugs/follower-reads-are-no-load.md)
- [One forgotten election after a skip lost acknowledged writes](bugs/forgotten-vote-after-skip.md)
- [A forwarded List could shed itself](bugs/forwarded-list-sheds-itself.md)
- [A founder with a disk from before `init` never rejoined](bugs/founder-never-rejoins.md)
- [One frame from a client crashed the process of a cache](bugs/frame-with-two-bodies.md)
- [Nothing could be deleted from a versioned bucket on a full disk](bugs/full-disk-refuses-delete-version.md)
- [A full disk or change queue refused the retry of an applied write](bugs/full-disk-refuses-retry.md)
- [A clock that was ahead causes a later write outage](bugs/future-dates-refuse-writes.md)
- [ListGarbage never answered behind large, recent entries](bugs/garbage-listing-timeout.md)
- [The garbage queue listed a location that a very large key still had](bugs/garbage-of-large-key.md)
- [One key with many changes stalled every garbage pass](bugs/garbage-pass-rereads-changes.md)
- [DeleteObjects went on long after its client had gone](bugs/gateway-abandoned-deletes.md)
- [An abandoned gateway request reverted a bucket's settings](bugs/gateway-abandoned-settings.md)
- [An upload could not be aborted at a store's disk reserve](bugs/gateway-abort-at-disk-reserve.md)
- [Multipart uploads ran a gateway out of memory after many failed PUTs](bugs/gateway-complete-loads-all-intents.md)
- [All concurrent conditional deletes of one object succeeded](bugs/gateway-conditional-delete-winners.md)
- [A copy onto itself undid a later write](bugs/gateway-copy-onto-itself.md)
- [The gateway served damaged bytes, and gave their copies valid checksums](bugs/gateway-damaged-bytes.md)
- [The gateway misjudged a damaged or unsynced directory](bugs/gateway-damaged-directory.md)
- [A gateway's DELETE followed settings that had changed](bugs/gateway-delete-without-intent.md)
- [A gateway accepted an empty mount point as its directory](bugs/gateway-empty-directory.md)
- [The gateway exited when it ran out of file descriptors](bugs/gateway-exits-without-descriptors.md)
- [`100 Continue` revived an abandoned PUT](bugs/gateway-expect-continue.md)
- [A lifecycle rule expired a version that had become one of the newest](bugs/gateway-expiry-count.md)
- [The recovery of a failed complete undid a later write](bugs/gateway-failed-complete.md)
- [A full object directory blocked the deletions that would free it](bugs/gateway-full-directory.md)
- [The gateway ignored unknown elements of a completion and of tags](bugs/gateway-ignored-elements.md)
- [A gateway started on an incomplete copy, and the intact directory was then refused](bugs/gateway-incomplete-copy.md)
- [The gateway took a delay as proof that a write was lost](bugs/gateway-late-commit.md)
- [A lifecycle pass acted on a history that had changed](bugs/gateway-lifecycle-stale-decisions.md)
- [A limit on one bucket stalled the uploads of all buckets](bugs/gateway-limited-bucket.md)
- [A listed part's upload failed](bugs/gateway-listed-part.md)
- [The gateway's listings skipped uploads and keys](bugs/gateway-listings.md)
- [A long completion or copy never succeeded](bugs/gateway-long-copy.md)
- [A copy with a checksum algorithm in lower case made its object unreadable](bugs/gateway-lower-case-algorithm.md)
- [The gateway misread lists of ETags, and ignored a misspelled condition](bugs/gateway-misread-conditions.md)
- [A PUT without a length emptied its object](bugs/gateway-missing-content-length.md)
- [A part copy with an open range panicked and leaked memory](bugs/gateway-open-copy-range.md)
- [A part number above 32 bits replaced another part](bugs/gateway-part-number.md)
- [One damaged object stopped a gateway after a reboot and an upgrade](bugs/gateway-reboot-and-upgrade.md)
- [A gateway answered SlowDown after it had deleted a version](bugs/gateway-refused-fence.md)
- [A DELETE whose intent was refused was slow, and could destroy the null version](bugs/gateway-refused-intent.md)
- [A lifecycle rule deleted objects long after its removal](bugs/gateway-removed-rule.md)
- [A restored cluster freed the blobs of the live one](bugs/gateway-restored-cluster.md)
- [After a restore, the collector removed the blob of a live object](bugs/gateway-restored-intent-frees-live-blob.md)
- [A retention beyond the year 9999 could not be read](bugs/gateway-retention-year.md)
- [A slow PUT destroyed the null version after versioning was read as enabled](bugs/gateway-slow-put.md)
- [A gateway on an outdated copy of its directory lost acknowledged bytes](bugs/gateway-stale-copy.md)
- [Stalled uploads blocked a gateway for good](bugs/gateway-stalled-transfers.md)
- [An interrupted S3 upload replaced the object](bugs/gateway-truncated-upload.md)
- [The gateway trusted the checksums of a file, and the sizes of a copy](bugs/gateway-unbound-checksums.md)
- [The gateway stored bytes that it had not verified](bugs/gateway-unverified-payload.md)
- [A delayed write of a killed gateway upgrade replaced an acknowledged part](bugs/gateway-upgrade-delayed-write.md)
- [A get was shed with the fetch that it had joined](bugs/get-is-shed-with-joined-fetch.md)
- [No get succeeded over slow links](bugs/gets-fail-over-slow-links.md)
- [The Go client delayed or refused calls without need](bugs/go-client-delays.md)
- [gRPC clients and proxies could not use some errors](bugs/grpc-errors.md)
- [The gate's refusals of gRPC with JSON arrived as `internal`](bugs/grpc-json-refusal-content-type.md)
- [The controller repeated an impossible hand-off without end](bugs/hand-off-to-unreachable-store.md)
- [A cold start of thousands of clients collapsed](bugs/handshake-storm.md)
- [TLS handshakes starved the event loops of a cache](bugs/handshakes-starve-event-loops.md)
- [A hash counted as identity](bugs/hash-collisions.md)
- [`import-unproven` skips a plain object that once had versions](bugs/head-leaves-unproven-key-undecided.md)
- [A node that sent heartbeats counted as working](bugs/heartbeats-count-as-health.md)
- [A hedge turned the refusal of a write before the finalization into `unavailable`](bugs/hedge-hides-version-refusal.md)
- [Held votes took quadratic time](bugs/held-votes-take-quadratic-time.md)
- [A JSON or gRPC client reached another cluster](bugs/http-client-other-cluster.md)
- [Floods of gRPC and JSON calls keep the goodput low](bugs/http-floods.md)
- [HTTP calls took a cache far past its memory](bugs/http-memory.md)
- [A store with a hung disk blocked the recovery of its peers](bugs/hung-voter-blocks-recovery.md)
- [Two idle cells kept 7 and 5 of 12 ranges, and a test accepted it](bugs/idle-cells-stay-uneven.md)
- [A repeated import undid deletes after the restore of a cell](bugs/import-after-cell-restore-undoes-deletes.md)
- [A replica without imported files blocked an election](bugs/import-blocks-election.md)
- [An import trusted a history that disk format 3 had truncated](bugs/import-history-of-format-3.md)
- [An import, and writes at the start of a restore, ignored version histories](bugs/import-ignores-history.md)
- [Import changed its input, and dump missed damage](bugs/import-input-and-dump.md)
- [Deletes in other buckets stopped an import of more than 64 buckets](bugs/import-of-many-buckets.md)
- [An import or restore outlasted its `--timeout`](bugs/import-outlasts-timeout.md)
- [Imports and restores stalled on a healthy cluster](bugs/import-stalls.md)
- [Tests of imports and salvage were flaky or weakened](bugs/import-tests-assumed-speed.md)
- [A stalled or repeated import or restore undid deletes](bugs/import-undoes-deletes.md)
- [An import undid the deletes that its history did not cover](bugs/import-undoes-unrecorded-deletes.md)
- [A repeated `init` deleted the last copy of a cell](bugs/init-deletes-quarantined-data.md)
- [A repeated `init` failed once all founders had been replaced](bugs/init-fails-after-replacement.md)
- [A leader with long pauses or recurring delays kept its ranges](bugs/intermittently-slow-leader.md)
- [Listings created boundaries that made backups unrestorable](bugs/invalid-range-boundaries.md)
- [The Kubernetes manifests deployed the small cell](bugs/kubernetes-small-cell.md)
- [A read behind a lagging replica was reported as shed](bugs/lagging-read-is-shed.md)
- [A lagging store verified its rolled-back peers](bugs/lagging-store-verifies-peers.md)
- [A large acknowledgement broke a proxy's shared connections](bugs/large-acknowledgement-breaks-proxy.md)
- [A small cache always refuses a valid large batch](bugs/large-batch-never-fits.md)
- [Large gRPC and JSON calls fail quiet accounts on their connection](bugs/large-calls-fill-connection.md)
- [One large request made a quiet account wait for the write throttle](bugs/large-request-exceeds-overdraft.md)
- [The last copy of a lost write was deleted without an alert](bugs/last-copy-deleted-silently.md)
- [A write committed after its retry window and after a read](bugs/late-commit.md)
- [On slow stores, a later request of its account failed a part of a batch](bugs/later-request-sheds-batch.md)
- [A leader that neither a cache nor the controller reached kept its ranges](bugs/leader-cut-off-from-cache-and-controller.md)
- [Lenient base64 merged different values](bugs/lenient-base64.md)
- [An account got twice its limit from loops that took turns](bugs/limit-leaks-through-idle-loops.md)
- [An HTTP call above its account's limit was refused after a second](bugs/limited-call-is-refused-late.md)
- [The simulation blamed clocks for a LIST that restarted after every failed page](bugs/list-restarts-fail-clock-check.md)
- [One ListVersions crashed every replica of a range](bugs/list-versions-starts-below-prefix.md)
- [A listing calls a range unavailable right after its split](bugs/listing-during-split.md)
- [A restore or an import succeeded with objects missing](bugs/load-continues-after-recovery.md)
- [The penalty of a cache's own store never decayed](bugs/local-store-penalty-never-decayed.md)
- [A power loss could destroy acknowledged frames in the log's last block](bugs/log-tail-is-rewritten.md)
- [A gRPC call that waited 10 minutes got `Internal`](bugs/long-grpc-call-gets-internal.md)
- [A store stayed declared as lost after its return](bugs/loss-declared-during-return.md)
- [A lost cell blocked the finalization that its restore needs](bugs/lost-cell-blocks-finalization.md)
- [Go clients bypassed a working proxy when one cell was lost](bugs/lost-cell-bypasses-proxy.md)
- [A lost home cell failed the keys of healthy cells](bugs/lost-home-cell-fails-healthy-keys.md)
- [A maintenance counted a stopping cache as the cell's remaining one](bugs/maintenance-counts-stopping-cache.md)
- [An admitted maintenance could stop a range](bugs/maintenance-stops-serving-range.md)
- [A real bad sector was a crash loop](bugs/medium-error-crash-loop.md)
- [A merge hid the last copy of a lost write](bugs/merge-hides-last-copy.md)
- [Two merges undid each other for ever](bugs/merges-cut-and-copy-for-ever.md)
- [A restarted cell had no route to a range that had left it while the root was down](bugs/migration-known-only-to-the-root.md)
- [Noise and pauses in the load caused migrations between cells](bugs/migrations-settle-slowly.md)
- [Ranges whose splits a store had missed returned one at a time](bugs/missed-splits-delay-elections.md)
- [A move kept handing its range to a store without witnesses](bugs/move-chooses-blocked-successor.md)
- [Ranges waited for evidence that they did not need](bugs/needless-evidence.md)
- [A needless wait, and two wrong lines of `status`](bugs/needless-waits-in-status.md)
- [A cell that has just joined is not found](bugs/new-cell-is-not-found.md)
- [A new controller forgets that a witness or cache has crashed](bugs/new-controller-forgets-crash.md)
- [The previous release's backup and salvage lost the new records](bugs/old-commands-lose-records.md)
- [A very old range counted as recovered, and its recovery repeated versions](bugs/old-range-counts-as-recovered.md)
- [One failing link stopped ranges for the clients of a cache](bugs/one-link-cuts-cache-off.md)
- [A witness at the address of a dead cache called valid writes invalid](bugs/other-role-at-cache-address.md)
- [A replaced cell of an older release never learned of its replacement](bugs/outdated-cell-misses-replacement.md)
- [An outdated descriptor hid an unreachable range](bugs/outdated-descriptor-hides-range.md)
- [Caches and cells kept outdated routes for good](bugs/outdated-route-is-kept.md)
- [One outdated witness verified a rolled-back cell](bugs/outdated-witness.md)
- [Overlapping or interrupted backups deleted or shadowed the successful one](bugs/overlapping-backups.md)
- [Observations on stores and overload](bugs/overload-observations.md)
- [One invalid import call kept every store from flushing](bugs/oversized-imported-key.md)
- [A list flood of many accounts fetched pages and then refused them](bugs/pages-fetched-and-refused.md)
- [A partial backup with older spans passed as complete](bugs/partial-backup-hides-older-spans.md)
- [A partial backup skipped a range that still served reads](bugs/partial-backup-skips-range-without-witnesses.md)
- [A partial backup skipped healthy ranges when its endpoint stopped](bugs/partial-backup-skips-ranges-of-failed-endpoint.md)
- [A partial backup skipped a healthy range that had just split](bugs/partial-backup-skips-splitting-range.md)
- [Partial partitions and a full disk stopped writes while `status` was healthy](bugs/partial-partitions-count-as-health.md)
- [A node's failure delays some gets for hundreds of milliseconds](bugs/paused-node-delays-gets.md)
- [A manual split lost its pin in a migration](bugs/pin-is-lost-in-migration.md)
- [Timed polling capped an import at 100 MB/s](bugs/polling-capped-bulk-transfers.md)
- [A lifecycle rule removed the latest delete marker](bugs/promoted-marker-keeps-revision.md)
- [A proxy dropped a batch's `is_background`](bugs/proxy-drops-background-flag.md)
- [A proxy's own refusals named no delay](bugs/proxy-refusal-has-no-delay.md)
- [A proxy without any cache stayed ready](bugs/proxy-without-caches-stays-ready.md)
- [A conditional put restored a freed location](bugs/put-restores-freed-location.md)
- [Quarantined data blocked a rebuild just above the reserve](bugs/quarantine-blocks-rebuild.md)
- [A quiet account's calls expired in a Go client that carried a flood](bugs/quiet-account-waits-for-credit.md)
- [The race detector crashed in a test of the admin service](bugs/race-detector-crashes-in-bubble.md)
- [A range with hundreds of reads could show no load](bugs/range-with-few-reads-has-no-load.md)
- [Listings collapsed, and reads were shed from the wrong tenant](bugs/read-overload.md)
- [Caches stayed ready while ranges failed through them](bugs/ready-cache-fails-ranges.md)
- [The rebuild of a store with thousands of ranges slows down](bugs/rebuild-cost-grows-with-ranges.md)
- [A rebuild with many recoveries or limits could never finish](bugs/rebuild-exceeds-frame.md)
- [After a rebuild, keys without a range counted as healthy](bugs/rebuild-hides-keys-without-range.md)
- [A rebuild trusted an outdated survivor](bugs/rebuild-trusts-outdated-survivor.md)
- [`recover` ran beside a majority that no fence could reach](bugs/recover-beside-running-majority.md)
- [`recover` dropped writes that had survived](bugs/recover-drops-surviving-writes.md)
- [`recover` found no range whose new stores were lost at the end of a migration](bugs/recover-finds-no-migrating-range.md)
- [`recover` left the old replicas and their tags valid](bugs/recover-is-not-fenced.md)
- [Stale reads after the recovery of a range that was migrating](bugs/recover-leaves-foreign-witnesses.md)
- [`recover` ignored merges and migrations that the survivor had missed](bugs/recover-misses-merges-and-migrations.md)
- [A key's version fell after `recover` from a survivor that had missed a restore](bugs/recover-misses-restore-version.md)
- [`recover` was refused after the loss of a migration target](bugs/recover-needs-migration-target.md)
- [Lost stores that returned between two recoveries destroyed the second range](bugs/recover-of-half-a-merge.md)
- [`recover` refused a survivor that had missed a move](bugs/recover-refuses-survivor-of-a-move.md)
- [`recover` refused an intact survivor that had missed an import](bugs/recover-refuses-survivor-without-import.md)
- [`recover` refused usable replicas](bugs/recover-refuses-usable-replicas.md)
- [`recover` chose a damaged survivor, and deleted the intact one](bugs/recover-uses-damaged-survivor.md)
- [Recovered ranges never merged](bugs/recovered-ranges-never-merge.md)
- [`import --recreate-deleted` undid the deletes that followed its start](bugs/recreation-undoes-later-deletes.md)
- [A store that refused reads did not count as saturated](bugs/refused-reads-are-no-saturation.md)
- [Refused snapshots delayed all others](bugs/refused-snapshots.md)
- [A witness or cache stays down after its removal](bugs/removal-leaves-node-down.md)
- [`remove` accepted a running store beside one broken link](bugs/remove-accepts-live-store.md)
- [`remove --cell` trusted its endpoint](bugs/remove-cell-trusts-its-endpoint.md)
- [`remove` refused the witnesses that `status` named](bugs/remove-refuses-awaited-witness.md)
- [Each removed cell prolonged a cache's outage](bugs/removed-cells-delay-span-lookup.md)
- [A repair waits for a store that only the controller does not reach](bugs/repair-needs-unreached-store.md)
- [A repair waited out its timeout for a dead target](bugs/repair-waits-for-dead-target.md)
- [A repair waited for a maintenance that was over](bugs/repair-waits-for-ended-maintenance.md)
- [A repeated `remove NAME` informed no store](bugs/repeated-remove-informs-no-store.md)
- [Two replicas could split the vote several times in a row](bugs/repeated-split-votes.md)
- [A replaced cell served old data on a healthy network](bugs/replaced-cell-boots-first.md)
- [A replaced cell forgot its replacement at its second boot](bugs/replaced-cell-forgets-its-replacement.md)
- [The restore of a lost cell reported success while a range stayed unavailable](bugs/replacement-ignores-departing-range.md)
- [The keys of a replaced cell stayed without a range](bugs/replacement-leaves-keys-without-range.md)
- [The ranges that replaced a lost cell issued lower versions](bugs/replacement-misses-restore-version.md)
- [The restore of a cell gave a migrating range an older state than the backup had](bugs/replacement-prefers-outdated-replica.md)
- [A store discarded its intact disk during a replay](bugs/replay-discards-disk.md)
- [A store that restarted with less memory exceeded it](bugs/replay-exceeds-memory.md)
- [Replayed ClientHellos kept nodes from connecting](bugs/replayed-client-hello.md)
- [The replicator exited at the same change on every start](bugs/replicator-stops-at-history.md)
- [A flood of puts over HTTP/2 fails a few calls of other accounts](bugs/replies-keep-the-cpu.md)
- [Large replies queued without a bound on their delay](bugs/reply-queues.md)
- [More requests took a node past its memory](bugs/request-paths-exceed-memory.md)
- [After a restart, each snapshot read all deduplication records of its store](bugs/restart-slows-snapshots.md)
- [A restarted cell waited for its drained witnesses](bugs/restart-waits-for-drained-witnesses.md)
- [A restarted cache delayed the revocation of witnesses](bugs/restarted-cache-delays-revocation.md)
- [A restarted cache got no calls from HTTP clients with long-lived connections](bugs/restarted-cache-gets-no-http-calls.md)
- [A restarted cache served a blocked account](bugs/restarted-cache-ignores-limits.md)
- [A backup of many parts never restored](bugs/restore-fills-import-history.md)
- [A restore into an emptied cluster repeated versions](bugs/restore-into-emptied-cluster.md)
- [The restore of one lost cell waited for another lost cell](bugs/restore-of-a-cell-waits-for-another.md)
- [Restores and backups misjudged their target](bugs/restore-repetition-and-cluster-checks.md)
- [A restore issued versions again, and a repetition chose another backup](bugs/restore-reuses-versions.md)
- [A restore skipped garbage records after a merge](bugs/restore-skips-garbage-after-merge.md)
- [A restore undid a delete of a key that it had yet to load](bugs/restore-undoes-deletes.md)
- [A resumed restore of a bucket skipped versions](bugs/resumed-restore-skips-versions.md)
- [A lost position holder returned and proved an old disk](bugs/returned-holder-proves-old-disk.md)
- [A store that had missed every move of the controller never found it](bugs/returned-store-finds-no-controller.md)
- [A returning store knew no running node](bugs/returned-store-knows-no-running-node.md)
- [A returned store stayed fenced after half of the recovered range had left the cell](bugs/returned-store-stays-fenced.md)
- [A range waits for a dead store after all of its witnesses were revoked](bugs/revoked-witnesses-beside-dead-store.md)
- [The promise check expected a new ID after the rollback of an empty store](bugs/rollback-of-empty-store.md)
- [A voter that was rolled back to a learner lost a write](bugs/rolled-back-learner.md)
- [Salvage applied a write that the range had refused](bugs/salvage-applies-refused-write.md)
- [Uncommitted entries of an earlier release replaced acknowledged objects in a salvage](bugs/salvage-applies-uncommitted-format-3-entries.md)
- [Salvage dropped writes whose outcome the log shows](bugs/salvage-drops-decidable-writes.md)
- [Salvage dropped intact writes, and did not list the loss](bugs/salvage-drops-intact-writes.md)
- [Salvage dropped objects that the second release had restored](bugs/salvage-drops-objects-restored-by-second-release.md)
- [A lagging disk replaced the later writes of a damaged one, and cleared their listed loss](bugs/salvage-keeps-one-copy.md)
- [Salvage would have labelled quarantined data with a later cluster](bugs/salvage-labels-quarantined-data.md)
- [The salvage of two disks without range records regressed keys](bugs/salvage-of-two-disks-without-range-records.md)
- [The old deletes of a damaged disk removed another disk's imported objects](bugs/salvage-orders-imports-by-time.md)
- [A salvage queued the location of a live object](bugs/salvage-queues-live-location.md)
- [A refused delete hid the one that had applied in a salvage](bugs/salvage-refused-delete-hides-applied-one.md)
- [Salvage replaced an intact object with an older one across a split or a merge](bugs/salvage-repeats-stored-write.md)
- [A scan of salvage skipped the intact records before a damaged file](bugs/salvage-scan-skips-records-before-damage.md)
- [Salvage skipped nearly all conditional writes of a disk without any range record](bugs/salvage-skips-conditions-without-any-range-record.md)
- [Salvage ignored staged import files if range records were damaged](bugs/salvage-skips-staged-import.md)
- [Salvage skipped the imports and conditional writes of a range that had returned to its store](bugs/salvage-skips-writes-of-returned-range.md)
- [Salvage skipped conditional writes and imports if range records were damaged](bugs/salvage-skips-writes-without-range-records.md)
- [An old damaged disk undid the deletes of an intact one](bugs/salvage-undoes-deletes-of-intact-disk.md)
- [A salvage or a partial backup verifies every file from one process](bugs/salvage-verifies-in-one-process.md)
- [Caches without enough CPU served almost nothing](bugs/saturated-caches.md)
- [A page of a scan began a key without its newest version](bugs/scan-page-omits-newest-version.md)
- [A scan counted a promoted version several times](bugs/scan-repeats-promoted-version.md)
- [A lifecycle rule deleted a version that had just been current](bugs/scan-token-outlives-promotion.md)
- [A second restore issued lower versions than the first cluster](bugs/second-restore-lowers-versions.md)
- [A restart of the endpoint failed a backup in segments](bugs/segment-listing-is-not-retried.md)
- [The controller had several definitions of availability](bugs/several-definitions-of-availability.md)
- [One account's writes filled a Go client's window for all](bugs/shared-client-window.md)
- [A short rollback of all stores went unnoticed](bugs/short-rollback-of-all-stores.md)
- [The simulation took a necessary wait for an outage](bugs/simulation-misjudges-witness-wait.md)
- [A restart made a range forget that it had skipped a voter](bugs/skip-forgotten.md)
- [A silent voter was skipped without proof](bugs/skip-without-proof.md)
- [Repeated skips could use up a range's terms](bugs/skips-use-up-terms.md)
- [Slow disks kept a range without a leader for minutes](bugs/slow-disks-restart-elections.md)
- [Messages between nodes took stores past their memory](bugs/slow-follower-exceeds-memory.md)
- [A slow follower made each merge freeze a range and abort](bugs/slow-follower-freezes-merges.md)
- [Slow position holders kept a range without a leader](bugs/slow-holders-keep-range-leaderless.md)
- [An import with a low rate loaded nothing beside other imports](bugs/slow-import-starves.md)
- [A busy range never finished a move to a slower or distant store](bugs/slower-learner-never-promoted.md)
- [An overload by small accounts starved every costlier request](bugs/small-accounts-starve-pages.md)
- [A cell of four or five machines waits for one machine after a power loss](bugs/small-cell-waits-after-power-loss.md)
- [Small observations about the gateway and the clients](bugs/small-observations-at-the-edge.md)
- [Small requests for large objects exceeded a store's memory](bugs/small-requests-large-values.md)
- [A replica on a full disk never caught up with a large range](bugs/snapshot-exceeds-free-space.md)
- [Snapshots to a hung disk stopped a range with two healthy stores](bugs/snapshots-to-hung-disk.md)
- [A silent controller stalled the consumers of other cells](bugs/span-listing-waits-for-silent-cell.md)
- [Calls for healthy cells fail just after the stores of their home cell](bugs/span-lookup-waits-for-own-controller.md)
- [A controller that loads millions of spans lets the leases expire](bugs/span-map-load-expires-leases.md)
- [Two intact stores deleted the right half of a split](bugs/split-last-copy.md)
- [A crash during an import stopped a range for good](bugs/staged-files-deleted-during-replay.md)
- [The benchmark of a stale cache could end before its first check](bugs/stale-marker-ends-mutant-benchmark.md)
- [A short stall of a busy cache left a backlog of seconds](bugs/stall-leaves-backlog.md)
- [A short stall moved the ranges of a busy cell](bugs/stall-moves-ranges.md)
- [Two stalled batches filled the gate](bugs/stalled-batches-fill-gate.md)
- [All caches failed `/readyz` while the system range could not commit](bugs/stalled-controller-unreadies-caches.md)
- [Stalled pages kept their items without a reservation](bugs/stalled-page-keeps-items.md)
- [A store that lost most of its CPU time kept its ranges](bugs/starved-store-keeps-its-ranges.md)
- [`status` and `remove` misreported a wait for a store](bugs/status-and-remove-during-a-wait.md)
- [`status`, `verify` and the alerts called a dead range healthy](bugs/status-calls-dead-range-healthy.md)
- [The state of a range contradicted its writes](bugs/status-contradicts-writes.md)
- [`status` showed a healthy cell that took no put](bugs/status-hides-full-disk.md)
- [`status` hid the lost majority of a range in the last step of a move](bugs/status-misses-old-voters.md)
- [`status` counted no unavailable range while one waited for a voter](bugs/status-misses-waiting-range.md)
- [The status page misreported maintenances and limits](bugs/status-page-misreports-planned-events.md)
- [`status` and the status page misreported outages and load](bugs/status-page.md)
- [Three stopped clocks gave stale reads](bugs/stopped-clocks.md)
- [The summary of a salvage overcounted the objects](bugs/summary-counts-cut-parts.md)
- [Two pinned loops that swapped threads lost a CPU](bugs/swapped-loop-threads.md)
- [Unknown commands and conditions were ignored](bugs/unknown-fields-ignored.md)
- [`import-unproven` created deleted objects, also in a surviving cell](bugs/unproven-writes-undo-deletes.md)
- [The upgrade passed its space check and filled the disk](bugs/upgrade-fills-disk.md)
- [`verify` skipped the keys of a range that split or merged meanwhile](bugs/verify-skips-changed-ranges.md)
- [A versioned write during a restore lost a version](bugs/versioned-write-during-restore.md)
- [`versions import` accepted a key's versions in the wrong order](bugs/versions-import-wrong-order.md)
- [Replicas disagreed about the versions of an earlier build](bugs/versions-without-bounds.md)
- [The waiting calls of many HTTP/1.1 connections kept each other from starting](bugs/waiting-calls-block-each-other.md)
- [Calls for an unavailable cell make a proxy refuse those for healthy cells](bugs/waiting-calls-fill-gate.md)
- [One operation for an unavailable range makes later batches fail as a whole](bugs/waiting-operation-holds-batch-memory.md)
- [Listings of an unavailable range fail those of healthy ranges](bugs/waiting-pages-hold-memory.md)
- [A waiting proxy never reloaded its certificates](bugs/waiting-proxy-ignores-certificates.md)
- [A move was abandoned because its range's writes waited](bugs/waiting-writes-abandon-move.md)
- [Witnesses never spread over the zones again](bugs/witnesses-stay-in-one-zone.md)
- [A write was proposed just after the end of its retry window](bugs/write-after-end-of-window.md)
- [A write flood of many accounts failed quiet ones, and lost its goodput](bugs/write-flood-of-many-accounts.md)
- [Three faults of a cache's limit on writes](bugs/write-limit-side-effects.md)
- [A flood of writes left the stores working on abandoned ones](bugs/write-overload.md)
