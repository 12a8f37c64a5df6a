# A gRPC call that waited 10 minutes got `Internal`

**Found by** an independent model-run test of the clients and the gateway.

**Symptom.** A put with a timeout of 700 s waited for a leader. After 600 s its stream was reset, with a code that clients do not retry.

**Cause.** The cache took any timeout from the call, and the HTTP server's write timeout ended first.

**Fix.** An HTTP call waits at most 5 minutes for the cache, and then gets a retryable status. Another code for the reset was rejected: those that gRPC clients retry say that the write had no effect.

**Cost.** A gRPC or JSON call with a longer timeout ends after 5 minutes of an outage.

**Tests.** `TestDirectHandlerPassesTimeoutsToTheBackend` and `TestDeadlineReachesBackend`. The latter required an hour to reach the cache, and now requires that of 3 minutes.
