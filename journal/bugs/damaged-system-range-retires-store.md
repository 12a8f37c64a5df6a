# One damaged file of a system range made a store discard all its replicas

**Found by** an independent model-run test of disaster recovery.

**How it showed.** Two stores had a flipped bit in a table file with only system keys. Each quarantined its whole directory when it became the leader of that
range. Every user range lost its majority, and after a rebuild the stores deleted the only copies of a write.

**Cause.** The start of a controller read its range as work that the store cannot continue without. Any damage in such work retires the store.

**Fix.** Damage that is local to a span only keeps the controller from starting. The store is then degraded, so it hands the range off and repairs the replica
like any other. A store whose file also has local records waits for the controller's permission to rebuild. A store's description lists a damaged system replica
as stopped, so `zephyr rebuild` does not count it towards a majority.

Ending the replica's log application, as a failed apply does, was rejected. A worker may be applying entries at that moment.

**Cost.** The cell has no controller for the 1.5 s of the hand-off.

**Test.** `TestDamagedSystemRangeCostsNoStoreItsOtherReplicas`.
