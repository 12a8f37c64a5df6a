# Stalled pages kept their items without a reservation

**Found by** an independent model-run test of the clients' limits.

**How it showed.** One gRPC connection sent 400 listings per second that began in a healthy range and continued in a paused cell. A cache of 128 MiB reached 305 MiB.

**Cause.** The gate returns the memory of a page's reply when the page stalls. A page that had read its first range still held up to 256 KiB.

**Fix.** A page that has items ends with them and its token instead of stalling, and one that has stalled ends with its first items. That alone left the peak at 270 MiB, because the callback of the abandoned forward kept the finished page until its timeout. The page now drops its items when it ends. The peak is then 117 MiB, as without the outage.

**Cost.** A page ends at the boundary of a cell that takes over 100 ms to answer. Each page has one more allocation.

**Tests.** `TestPageWithItemsEndsInsteadOfStalling` and `TestStalledPageEndsWithItsFirstItems`.
