# A repair waits for a store that only the controller does not reach

**Found by** an independent model-run test with three cut links. A killed store still had 2 of its 9 replicas after 80 s. In the simulation such a replica was still there after 25 minutes, and one cut link was enough.

**Cause.** The controller repairs no range whose leader it cannot call, or whose majority includes a store that it counts as dead. It hands its system range to a voter that reaches that store, but not if
[it has come back lately](status-contradicts-writes.md), or if no voter shares a range with the store, and so reports a link to it. The range served all the time, with two replicas.

**Fix.** Once the unreached store counts as dead, nothing is being copied, and only such repairs are left, the controller hands off even if it has come back. If no voter reports a link, it tries another one anyway, in one term per 10 minutes.

**Rejected.** A rotation at fixed times would empty another running store in each term. A relay of the controller's requests through a follower needs a new message.

**Cost.** The repair starts one dead timeout later for each move of the controller. If one range needs two stores, and two voters each miss one of them, the controller can move once per dead timeout.

**What remains.** The repair waits for a link if no voter that the controller tries reaches the store. `zephyr status` names the link in a `FAULT` line.

**Tests.** `TestControllerMovesOnForARepairThatNeedsAnUnreachedStore` and `TestControllerTriesOtherVotersForARepairThatNeedsAnUnreachedStore`.
