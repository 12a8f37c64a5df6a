# A range waits for a dead store after all of its witnesses were revoked

**Found by** an independent model-run test of the core.

**How it showed.** A follower and the range's three witnesses were killed together. The witnesses restarted 25 s later, and the range accepted no write until the store
returned. `status` named the store in only 27 of 40 samples.

**Cause of the wait.** The cell's other witnesses kept the controller working, so it revoked the three, and they returned with new IDs. The entry that
[removes them from the descriptor](cell-without-witnesses.md) needs every voter.

**Not fixed.** A majority is not enough for that entry. Revoked witnesses may only be cut off, and still have their memory. If one of the two disks then loses the entry, they prove to it
that its log is complete, and it elects a leader with the third store. Witnesses that have returned could acknowledge the entry under their new IDs. That needs
a second kind of acknowledgement in the commit gate, and was not built. `zephyr remove` of the store ends the wait. If the store returns with one of its links
cut, the wait continues, and in two of four such runs `status` did not show it.

**Later fix.** The proof changed instead of the gate. In a user range it now needs one witness whose lease the controller has renewed since the boot, which costs
nothing, because such a replica needs the controller anyway. Three revoked witnesses then prove nothing, so from version 5 on their range commits with a majority:
`TestRangeWithRevokedWitnessesNeedsOnlyAMajority`. Without the new condition, `TestRevokedWitnessesProveNothingToAnOldDisk` loses a write.

**Cause of the missing status line.** With three revoked witnesses, every follower counted as reaching a quorum of them. So the two stores kept passing the
leadership to each other, and each new leader had yet to notice the wait.

**Fix of the status line.** Such a leader keeps its range while no store reaches one of the voters. It still hands over if only its own link to that voter is broken. `status` then
named the store in 40 of 40 samples, and a read succeeded during the wait. The fix has no cost.

**Tests.** `TestRangeOfVersion4WithRevokedWitnessesWaitsForADeadVoter` and `TestLeaderWithRevokedWitnessesKeepsNamingTheDeadVoter`.
