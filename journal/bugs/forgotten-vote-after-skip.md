# One forgotten election after a skip lost acknowledged writes

**Found by** a model-run check of the assumption that one rollback spans fewer than 1,024 elections. The second release had no such
assumption. It skipped voters without leaving out any term, and listed [that loss](skip-without-proof.md) as an exception.

**How it showed.** It takes partitions and one old disk:

1. Store S restarts, and skips its two silent peers on the witnesses' proof. It is then cut off from all nodes but A.
2. A elects S a few times, 1,025 terms and more after the last commit. Nothing commits.
3. A's disk is rolled back to before those votes. S is cut off, and A skips it on the same proof. A and C commit a write, again 1,025 terms later.
4. S returns with the higher term, wins an election, and lacks the write.

In the simulation a Get returned the overwritten value. On real processes, the system ranges stopped as diverged, and the cell did not serve again.

**Cause.** A skip leaves out 1,024 terms for the elections that a disk may have forgotten. That many elections seemed out of reach, but an
earlier skip uses up all of them at once.

**Fix.** A vote more than 1,024 terms after the voter's last committed entry [counts only once no rollback can hide it](../../internal/store/recovery/vote.go).
Either every voter has synced the term, or enough witnesses hold a durable position that includes the vote. Any other vote is covered by the
skip: the proof shows that the reachable logs have that committed entry, so the skip starts at or above its term. The assumption is gone.

| Option | Verdict |
| --- | --- |
| Leave out more terms | The earlier skip leaves out as many. |
| Give each voter its own terms | No two leaders share a term, but S still returns with the higher one. |
| Witnesses count the skips | A store in a crash loop would [use up the terms](skips-use-up-terms.md) again. |
| The candidate tells the witnesses | A can be rolled back and have its proof before that message arrives. So each voter tells them itself. |

All four were rejected on paper.

**Cost.** The first election after a skip takes about three more round trips, and often one tick of 50 ms. While a voter is silent, it also needs each of the others to
reach the range's witnesses, itself or through another voter. `status` names the silent voter. The wire format has one more field.

**Tests.** `TestForgottenVotesAfterASkipLoseNoWrite` and `TestElectionAfterASkipNeedsWitnessesOrEveryVoter`.

## The outage that the fix added

An independent model-run test of the fix showed that cost on real processes. It cut one follower off from two witnesses, killed the leader and restarted the other follower.
The range accepted no write in the 15 s that the faults lasted, where it took 2.2 s before the fix. No write was lost.

The cut-off follower's vote could not count, because the two witnesses that had not heard of it are enough for a later proof.

**Fix.** While its own calls to a witness fail, a voter also sends them through each store that has the term. That store passes the request on and returns the answer.
The rule for a vote is unchanged: the voter first compares its disk with the witness's position, then sends its own, and counts only a call that began after a quorum had the term.
The same run on real processes then accepted a write after 2.3 s in 8 of 8 rounds.

**Cost.** Two optional fields within wire format 4, and one connection per failing witness and other voter while a vote is held. A store of the fourth release ignores the
address and answers itself. Its answer lacks `is_forwarded` and does not count, so the outage remains until both stores are upgraded. Witnesses need no upgrade.

**Tests.** `TestVoteAfterASkipReachesTheWitnessesThroughAnotherVoter` and `TestAnswerOfAStoreThatDoesNotForwardReleasesNoVote`.

With 12,000 ranges on 4 CPUs, the last of 20 sampled ranges accepts a write 6.9 and 7.7 s after a skip, against 7.2 and 6.9 s without forwarding. Before votes were held,
an independent model-run test measured 4.4 to 4.9 s. That cost stays.
