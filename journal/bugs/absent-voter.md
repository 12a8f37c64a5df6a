# A majority did not serve because one of its voters was absent

**Found by** the project's own records. An independent model-run test of histories found the form with one failing machine.

## One failing machine: fixed

Leader A lost its link to C for 5 s, and then died. B and C elected no leader, because A had recorded C as absent from
its own view alone. Heartbeats now list the sender's live peers, and a store counts as down only while no peer reaches it.

The cost is four bytes per peer and heartbeat. `TestBrokenLinkOfAFailingLeaderDisablesNoVoter` shows it, and
`TestRandomFaultsOfOneStore` requires that one failing store needs no operator.

## Two stores in turn: a wait that stays

C is down for 5 s. Then B goes down and C returns. A and C wait for B, or for `zephyr remove`, which `status` names.
`TestReturnedAbsentVoterFormsNoMajority` shows it.

If B's witness is down with it, one of two waits is needed. Suppose that machines A and C may commit:

1. They commit a write. A's disk loses it, C goes down, and B returns.
2. C never returned. A restarts, and B returns.

Machines A and B are in the same state in both cases. Serving in the second loses a write in the first. So either a
returned voter waits, or every restart beside a long-dead machine does. The second is far more common.

If only B's store is down, the three witnesses could carry the news that C counts again. But a restart must then hear that from
a witness, and the same two cases return:

1. A and C commit a write. A's disk loses it, C goes down, and all witnesses restart, two of them with older disks. B returns.
2. C never returned. The cell loses power, and A and B restart.

A, B and the witnesses that answer are in the same state in both. The guarantees allow the first, because they assume nothing of a
witness's disk. So there are three choices:

| Choice | Price |
| --- | --- |
| The returned voter waits. | This entry's outage, after two failures in turn. |
| Witnesses keep the news in memory. | Every power loss beside a dead store waits for an operator. Today it serves within 2 s. |
| Witnesses keep the news on disk. | A write is lost if two of their disks and A's drop their last writes, as one model of disk may in one power loss. |

The first stays. Neither of the others was built: one moves the outage to another case, and one trades it for a way to lose a write.

The plain fix was built, as the mutant `absent-voter-counts-once-another-is-down`. It ends the wait, and `TestReturnedAbsentVoterLosesNoWrite`
then reads an overwritten value. That test runs both of the last two cases: the second must serve at once, so the first must commit nothing.
In a cell of three stores, the argument depends on no detail of the protocol. B is down while A and C commit, so only A, C and the witnesses can
know of it, and the first case takes that knowledge from all of them with one faulty disk of a store.

`TestFullDiskAcknowledgesNothingAndRecovers` failed on 10 of 600 seeds. A voter has been down for 10 s when the range regains its majority, so
the leader proposes the absence at its next tick. The test then stops the follower and cuts the leader's power within milliseconds. The guess
was that it met this entry's wait. In all eight seeds that were examined, some range had [the other needed wait](needless-evidence.md#a-wait-that-is-needed): its
last entry had reached the witnesses and no follower's disk. So the test demanded what the guarantees exclude. A record of the controller can be that entry too. The test now removes the leader if the messages
show the absence or such an entry, and then reads the write from the one disk that it is about. A first version went by the status, which a second reader found weaker. Turning absences off in that test hid the wait, and was undone.

Replacing absences by [the witnesses' proof](skip-without-proof.md) was rejected on paper. A reboot of machine A beside
a dead machine C leaves one witness with its memory, which proves nothing.

## A larger cell: designed, and not built

That argument does not cover a user range whose cell keeps its controller, as an independent model-run test pointed out and showed with six
stores. `TestKnownBugReturnedAbsentVoterFormsNoMajorityWithAController` shows it. The controller could commit the news that C counts again, and a
booting store [already asks it](recover-beside-running-majority.md) before it completes a quorum.

The simplest record is a pair of a range ID and a generation, which cancels the absences in that range's descriptors up to that generation. It need
not follow splits, merges or migrations, as was first assumed, because a later descriptor starts a new absence. But the record alone loses writes in three ways:

| History | Further rule |
| --- | --- |
| While C is absent, A and B remove the range's revoked witnesses, which takes only the voters that count. They commit a write. A's disk loses both entries, B goes down, and C returns. The old witnesses prove A's log complete, so A and C skip B. The record then lets them elect a leader. | A voter that counts may skip no other on proof, if the rest form a quorum only with an absent one. |
| C leads, and A acknowledges an entry or grants a vote. A's disk loses that, and A boots before the record exists, with evidence from B alone. C then counts the forgotten message. | The record ends the current campaign and discards all acknowledgements. |
| With five voters, A, C and D commit a write, and the disks of A and D lose it. A boots without a controller beside a running quorum, so it never sees the record and asks nothing of C. | Without the controller's list, a booting replica treats every absence as cancelled. That is a new wait. |

The last two were found on paper. The first is `TestProofBesideAnAbsentVoterLosesNoWrite`. Its rollback precedes the record, so the mutant above behaves
as the record would. With the mutant, B returns to a range that has lost its committed entries on 20 of 20 seeds. Today's proof is sound in that history only
because C does not count.

The record can also not be deleted when the absence ends. B and an old disk of A would agree on the old descriptor, and form a quorum without asking C. Its deletion needs
a report from B, which may never return. So the list grows without a bound, or the fix stops working once the list is full, or another rule decides on a deletion by evidence.

No impossibility is claimed here. But a safe design takes a persistent record and three new rules in the code that all durability rests on, and it ends only a
part of the waits. The range would still wait if A restarts too, if a voter is in another cell, or if the witnesses have no proof for C's own restart.
The wait that stays needs a second failure before the controller has replaced C. `status` names it, and `zephyr remove` ends it without a loss unless A's disk is an old one.
