# `Dial` failed before its deadline

**Found by** runs of [a cold start of thousands of clients](handshake-storm.md).

**Symptom.** `Dial` with a deadline of a minute failed after 5 s, or at once, although the caches were only slow.

**Cause.** Discovery had a timeout of its own, and asked an endpoint again only after a 503. A busy cache also answers 429 at its connection limit, and closes handshakes that it has evicted. With `ClusterID` set, the answer of another cluster left the right endpoint only 500 ms.

**Fix.** Discovery lasts until the context's deadline. It repeats a request after those failures, with the client's backoff and jitter, and only an answer from the configured cluster shortens the wait.

A refused connection, a rejected certificate and a response that is not a cache's still fail at once, because they mean a wrong setting or no process. A context without a deadline gets 5 s, as each call does.

**Cost.** An endpoint that accepts and closes every connection is reported at the deadline instead of at once.

**Test.** `client.TestDialWaitsForBusyEndpointUntilItsDeadline`.
