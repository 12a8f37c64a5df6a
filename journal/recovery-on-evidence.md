# Recovery on evidence

## The problem

Release `29de412` trusted a restarted store once a majority had seen no mark beyond its disk, after a
grace of 1 s. Three reproductions lost acknowledged writes with one old disk of three:

- The only peer with the later mark was paused during that second.
- A leader lost its last 17 to 99 ms. Its mark leaves after the acknowledgement, so no peer had it.
- All stores were rolled back together, marks included.

The simulation had never shown this, because its rollback waited for 1.2 s without faults first. That
wait was the assumption, written into the test.

## Options

| Option | Outcome |
| --- | --- |
| Tighter marks: a peer syncs the mark before it relies on the message | Not built. A leader counts its own sync, which nobody else sees before the reply. Closing that costs a second round of fsyncs per write. |
| Evidence from every voter, as in Viewstamped Replication's recovery | Chosen. It costs nothing while running, and is safe even if the rollback is never detected. |
| Demote a silent voter to a learner, so that a later restart does not need it | Rejected on paper, see below. |
| Record the voter as absent and ignore its messages | Chosen. |

**Why not a learner.** With voters A and B and the learner C, the loss of B's disk leaves no quorum that
could promote C. One lost disk would end a system range for good, although A has every committed entry.
A single-step demotion also has a hole: a leader that has not applied it yet commits its empty entry with
C, and that entry is then on neither A nor an old disk of B. Ignoring C's votes and acknowledgements from
the moment the entry is in the log gives the same quorums, leaves Raft's configuration alone, and can be
undone without a quorum as soon as B is known to be lost. The controller needed no change.

**The price stays.** If B goes down while C is absent, the range waits for B or the operator, although A and
C are a majority. Ending that wait at the dead timeout would be a third exception: A and C commit, A's disk
rolls back past that, B returns and says "C is absent", and C is away.

## Mistakes

| Guess | What showed it wrong |
| --- | --- |
| One descriptor change can end one absence and start another. | 18 of the first 1,447 seeds never recovered, and this was the cause in all 9 that were examined. Both voters are ignored until the change applies, so it cannot commit. |
| A loss reopens the quorum per descriptor. | 1 of 2,500 seeds. The lost voter was in the joint configuration, and the absent one also in the final one. |
| A new learner can wait for evidence like any replica. | Two move tests timed out beside a dead voter. A quorum that has not seen its promotion is enough. |
| The controller may call a store live once it has reported. | A test that restarts stores in turn stopped the second while the first was still absent. Stores now report that they are recovering. |
| A learner's or an absent voter's position can set the floor like any other. | Found on paper. A replica that cannot campaign with the longest log blocks every election. So a learner sets no floor, and an absent voter campaigns without its own vote. |

None of these lost a write. All cost availability. An independent review then found two holes that could.
One is in the next section. The other needs two old disks of five: a voter answers and then receives an entry,
which the leader commits before it crashes without its own sync, and answers too. No answer has the entry.
So a new boot of any source now starts a new round of questions.

## The veto needs positions of unread ranges

Witnesses first kept positions only in the tables of tags that caches check. A review showed that this
left two failures, not three, on a range that is only written: the leader's disk loses its last write,
and the follower that has it is paused beyond the dead timeout. The acknowledged write was lost with all
witnesses healthy. A veto also ended when the witnesses restarted, because later answers replaced earlier
ones. A witness now keeps one position per range without a tag, and a replica keeps the highest answer.
The random simulation had missed both, since it combines a skip only with rollbacks that marks reveal.

The price: an unread range now also waits for `zephyr remove` if its leader dies for good with an
announced entry that no follower has, and a follower restarts before the absence is recorded.

## Left alone

- A skipped store's divergence is noticed only if a leader sends it the conflicting entries. If the
  controller has replaced it by then, or the log is truncated, its replica is deleted or overwritten as usual.
- Witnesses are told of no entry of a system range, and of no change of voters.
