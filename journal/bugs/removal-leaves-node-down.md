# A witness or cache stays down after its removal

**Found by** an independent model-run test of [the list of crashes](new-controller-forgets-crash.md). `zephyr remove` refused a cache for its first dead timeout, because it "leaves the cell by itself", although it
then held up the finalization. And once, a removed witness was `DOWN` again after the controller had changed.

**Cause.** The refusal predates the list of crashes. The mark of a removed witness was soft state, and beside a silent cache its revocation waits for the leases, so the next controller could finish it, and record a crash.
An order that named an ID which had just ended also left the crash in the list.

**Fix.** The controller removes a cache that has been silent for the suspect timeout. The cache's registration still ends only by its expiry. The mark is the committed `has_exited`, which now only a removal sets:
a probe that finds the witness gone finishes the revocation itself. So no format changes. An order clears the crash of its witness whether or not the ID has ended.

**Tests.** `TestRemovedWitnessIsNeverListedAsDown`, `TestCacheIsRemovedOnlyWhileItIsSilent`, `TestCacheIsRemovedBeforeItsDeadTimeout` and `TestCacheIsNotRemovedByAControllerOfAnEarlierRelease`.
