# A replica without imported files blocked an election

**Found by** an independent model-run test of the core, by reading. A scenario then showed it, and so did a second test on real processes.

**How it showed.** Follower B lacked the files of an import, and C lagged. The leader and B committed the import and then a change of
members, and the leader died. B may not campaign with a committed change that it has not applied, C had the shorter log, and C had
no state that would have helped B. The range had a live majority and no leader.

**Fix.** A replica that may be unable to apply a change of members does not acknowledge it before it is committed, as with a split. So each
quorum for such a change consists of replicas that have the import.

**Cost.** While the third voter is down, a move waits for the snapshot of the replica without the files.

**Test.** `TestReplicaWithoutImportedFilesBlocksNoElection`.
