# Leads about the controllers that showed no bug

Earlier entries and independent model-run tests left these suspicions. The runs are of the simulation, unless stated.

| Lead | Attempt | Result |
| --- | --- | --- |
| A leader in another cell than two lost witnesses waits 15 s, because it reports only to its own controller. | A migration to a cell with two killed witnesses, under writes: `TestMigrationToTwoLostWitnessesBlocksWritesOnlyBriefly`. | The old leader hands over without a commit, and the new one reports. The witnesses were revoked after 1 s. Forwarding the reports between cells changed nothing, and was not kept. |
| A restart of all witnesses at 520,000 operations per second blocked writes for 2 to 3 s. | 16 seeds killed all witnesses or cut their power for up to 0.9 s, half of them just after a restart of the cluster. | All ranges took writes within 0.2 s of the start. The simulation has no overload, so the wait at that rate is neither reproduced nor explained. |
| The move of a busy range may not finish, because an admin entry ends a snapshot's log tail. | Three new replicas over links of 150 ms, while writes overflowed a small log. | One run: it finished in 1.3 s. A move admits no split, and adds its learners before it copies. |
| A new controller decodes the span map for longer than a lease. | `BenchmarkLoadMillionSpans` on a shared host. | 0.76 s for a million spans. A lease is 10 s, and the largest planned cluster has 370,000. An expired lease costs cache hits and no answer. |
| A range in the last step of a move stops although each of its cells has a majority of stores. | By reading. | Joint consensus needs a majority of the old voters and one of the new, and the guarantees say so. The promise check still leaves out such ranges. |
| The promise check excuses every range that may be frozen while its controller is down. | 24 runs ended the controller's majority up to 3.5 ms after it sent a freeze. | Both ranges took writes within 2.1 s. The excuse now applies only if the left neighbour has other stores, as the guarantees say: `TestOutageExcusesAFreezeOnlyIfTheLeftNeighbourHasOtherStores`. |
| One store can lead both system ranges, which are not balanced. | 12 seeds gave one store both, and then killed it or cut its power. | All ranges took writes within 0.6 s. Both controllers answered within 30 ms of a kill, and 2.6 s of a power loss. Spreading them would be a feature. |
| The benchmark's test counts a range as active at any sample. | By reading. | It asserts that the keys reach all 12 ranges, which one sample of each proves. Its short merge delay is restored. |
| `verify` briefly named a retired store of a healthy cell. | By reading. | It also asks learners, which `status` does not count, so it can name the target of an abandoned move. It then fails, and claims nothing. |
| `remove` of a witness fails without a controller. | By reading. | A revocation is a commit of the controller. Stores that wait for the witness are told without one. |
| Deletes were once unavailable for 40 s under overlapping faults. No record of the run is left. | Twelve runs of 50 s on real processes, with puts and deletes on 12 ranges. One machine was paused again and again, cut off in one direction, or cut off from the caches, the witnesses or one peer. | Not reproduced: deletes waited as long as puts. That was at most 1.3 s, or 20 s if the caches lost the controller's store, apart from [one bug](bugs/one-link-cuts-cache-off.md). By reading, a nearly full disk [holds deletes back](bugs/disk-reserve.md) until their deduplication records expire, which takes 35 s. |
| Two running nodes with one advertised address use 2 to 3 IDs a second. | By reading. | A node takes a member's address only if it [answers there itself](bugs/address-retires-intact-store.md), which only one of the two does. |
| A controller whose store alone cannot reach the witnesses revokes all three. | 50 s of that fault on real processes, under puts and deletes. | No write waited over 0.8 s. The witnesses get no lease, so reads go to the leaders until the link returns. That costs cache hits and no answer. |
| With `--split-pin=30s` and constant splits, a run of 3 minutes under load had no merge. | Two runs of 120 s on real processes without load, with 2,600 splits at random or ascending keys. | Merges kept pace, at about 900 and 670 ranges. The loaded run was not repeated. Neighbours with more than 1 MiB have to be cold for 5 minutes. |
| The return of a range's left half ends the record of its migration, although the right half is unconfirmed. | A follower in the target cell stayed in the joint configuration, the range split, and its left half returned. The old stores were drained, and the right half lost its leader's disk. | The drains do end then. But the right half served again with and without the old stores, because the majority that has committed the split has left the joint configuration. If the follower had been down, [both waited for `remove`](bugs/absent-voter.md). |
| Superseded replicas of different ranges may block each other's stores after `recover`, or a full disk may block its majority. | By reading. | A replica of another range in those keys is obsolete, and is removed before the recovery, or newer, and prevents it. A full disk makes the controller keep a copy until there is space. |
| Balancing, drains and repairs may choose targets that the leader cannot reach. | Real processes with 4 or 5 stores and 21 ranges, for 70 s with one link between stores cut. | Balancing spread the ranges, and no put took a second. A repair left only the ranges whose two survivors were on either side of the link. [A drain waits for the link](bugs/drain-waits-for-broken-link.md). |
