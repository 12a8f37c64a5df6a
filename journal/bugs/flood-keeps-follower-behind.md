# A flood keeps a slower follower behind, and the status does not show it

**Found by** an independent model-run test of overload.

**How it shows.** One follower ran for 15 of every 50 ms while an account flooded its range. It installed three to five snapshots and never caught up. When the leader was killed, puts failed for 10 to 12 s. The status had shown no under-replicated range in 13 of 15 samples.

**Cause.** Admission follows only the quorum's latency, so the flood runs at the speed of the two fast stores. `limitLogMemory` then truncates the entries that the third needs. Leaders report such a store, but only the check of a maintenance reads that report.

**It is open.** A fix would slow a range's heaviest flows while a live voter is about to leave the log, and count a lagging voter as under-replicated. Neither has been tried.

**Tests.** `TestKnownBugFloodBesideASlowFollowerProlongsTheLossOfTheLeader` has an outage of 4.5 s with 2 MB and a slow link. `TestKnownBugStatusCountsAVoterThatNeedsASnapshotAsAReplica` shows the status. Their controls write at a rate that the follower can follow.
