# A cache exited before its load balancer noticed

**Found by** an independent model-run test.

**How it showed.** After SIGTERM, a cache failed `/readyz` for 0.25 s and exited. Behind HAProxy, with a check every second and no retries, 248 of 3,666 gets failed during two restarts.

**Cause.** The grace period covered only Go clients, which the controller tells.

**Rejected.** A fixed delay must suit the slowest load balancer, and would add 35 s to every stop of `dev` and of a test. A flag leaves the default wrong.

**Fix.** A process with a cache records who polls `/readyz`, by host and user agent. At shutdown it fails the check, and all its nodes serve on for three and a half intervals of the slowest periodic checker, up to 35 s. Without one, it does not wait. Checks of the store's port count too, because Kubernetes has one probe per container. Meanwhile each HTTP/1.1 response closes its connection, so a persistent one moves to another cache before the close of idle connections can race with a request.

The same test then saw no failure in 4,739 gets, and `/readyz` failed for 3.8 s.

**Limits.** A checker counts from its third check. Several that share a host and a user agent look like one that is faster.

**Tests.** `TestCacheServesUntilALoadBalancerHasSeenThreeFailedChecks`, in both layouts, and `TestShutdownDelayFollowsPeriodicHealthChecks`.
