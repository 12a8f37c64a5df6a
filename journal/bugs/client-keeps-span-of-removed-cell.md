# A client failed for good after nine adjacent cells were removed

**Found by** an independent model-run test of many cells.

**How it showed.** A client with a span of the first removed cell got "connection refused" for those keys until it was restarted. So did proxies.

**Cause.** The search for a fallback tried the next eight entries of the table, in which a removed cell stays for good. It then used the seeds, which were gone too. So no cache got the call, and none sent the new span.

**Fix.** The fallback cells, and the limit on bypasses, count only cells that have caches.

**Cost.** One more list of cells in each client.

**Tests.** `TestKeysOfHealthyRangesStayAvailableBesideRemovedAndLostCells`.
