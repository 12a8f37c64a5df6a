# A maintenance counted a stopping cache as the cell's remaining one

**Found by** an independent model-run test of maintenances. One of a cell's two caches had received SIGTERM and waited for its load balancer. `maintenance start` admitted the machine of the other.

**Cause.** Only stores and witnesses announced a pending stop.

**Fix.** A cache announces it too, and then does not count as remaining. Clients use it until it drains, as before.

**Cost.** One more heartbeat at a cache's stop.

**Test.** `TestMaintenanceIsRefusedWhileTheOtherCachesAreAboutToStop`.
