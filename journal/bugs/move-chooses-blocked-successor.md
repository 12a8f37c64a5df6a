# A move kept handing its range to a store without witnesses

**Found by** an independent model-run test of histories under random faults.

**How it showed.** One store of a move's target reached neither the witnesses nor one voter. A range took no write for 5 to 24 s, in 6 of 6 runs.

**Cause.** The outgoing leader chose its successor without asking whether that could open the commit gate. The successor committed nothing, and
handed the range back after a second, and so on.

**Fix.** Every choice of a successor prefers those that report a quorum of the range's witnesses. That includes a graceful stop.

**What remains.** Just after a range has got other witnesses, no store may have reported them yet, so the first choice can be wrong. The longest outage in 6 runs was 1.1 s.

**Cost.** A move's requested leader is passed over until it has reported the witnesses. The controller moves the leadership later.

**Test.** `TestOutgoingLeaderChoosesASuccessorThatReachesTheWitnesses`.
