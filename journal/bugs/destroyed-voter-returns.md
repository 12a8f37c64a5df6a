# A destroyed voter returned, and its store gave up an intact disk

**Found by** [the review of destructive actions](../destructive-actions-in-stores.md), as a suspicion. Random seeds never showed it. A scripted
scenario did at the first attempt. It has not been shown on real processes, where it takes the loss of single messages.

**How it showed.** A move's leader died just after it had committed the end of the joint configuration. Its successor had a slow disk. The
store of the outgoing voter then crashed, and at its boot quarantined all its data as an old disk. With the dead leader, that is two stores of a range.

**Cause.** A store acknowledges appends in place of an outgoing voter that it has destroyed, so that the survivors can finish the move. The
tombstone is not flushed by then. After the crash the voter was back, without those entries. The leader's heartbeat committed them,
which a replica takes as proof that its disk has lost an acknowledgement.

**Fix.** A leader's heartbeats to such a voter commit nothing. Its appends still do, because they check the log first.

**Rejected.** Flushing the tombstone before the first notice costs a flush of the whole store for nearly every removal of a replica.

**Cost.** None.

**Test.** `TestReturnOfADestroyedVoterIsNoRollback`.
