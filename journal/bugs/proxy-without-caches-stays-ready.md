# A proxy without any cache stayed ready

**Found by** an independent model-run test of the reports.

**How it showed.** The cluster was founded again at the same addresses. Every call through the proxy failed, and `/readyz` succeeded, so nothing restarted it.

**Cause.** Readiness was set once.

**Fix.** It fails while every routing watch has failed for 30 s and no cache answers. The proxy still never adopts another cluster by itself.

**Cost.** None.

**Tests.** `TestProxyIsNotReadyWhileItReachesNoCache`.
