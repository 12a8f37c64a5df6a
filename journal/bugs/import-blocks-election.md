# A replica without imported files blocked an election

**Found by** an independent model-run test of the core, by reading. A scenario then showed it, and so did a second test on real processes.

**How it showed.** Follower B lacked the files of an import, and C lagged. The leader and B committed the import and then a change of
members, and the leader died. B may not campaign with a committed change that it has not applied, C had the shorter log, and C had
no state that would have helped B. The range had a live majority and no leader.

**Fix.** A replica that cannot apply its log campaigns despite changes of learners, which leave the quorums as they are. A promoted learner
has the state, so the replica also asks the members of its unapplied descriptors for a snapshot. That leaves changes that only remove voters.
It does not acknowledge those before they are committed, as with a split.

**Wrong guess.** At first it acknowledged no change of members at all. An independent model-run test then stopped a range with a full disk and a
lost one: the repair waited for the replica's snapshot, the snapshot for a discard of its keys, and the discard for the repaired copy.

**Cost.** While another voter is down, a reduction of the replicas waits for the snapshot of the replica without the files.

**Tests.** `TestReplicaWithoutImportedFilesBlocksNoElection`, `...BlocksNoRepair` and `...GetsTheStateOfANewVoter`. None covers a change that only removes voters.
