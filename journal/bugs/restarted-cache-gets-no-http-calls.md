# A restarted cache got no calls from HTTP clients with long-lived connections

**Found by** an independent model-run test of a running cluster.

**How it showed.** 150 s after its restart, the cache still had no reads from them.

**Cause.** A load balancer distributes only new connections, and a busy connection never ended.

**Fix.** While a load balancer polls `/readyz`, a connection expires after 45 to 75 s. HTTP/1.1 gets `Connection: close` with its next response. HTTP/2 gets a `GOAWAY` that refuses no stream, and the final one 10 s later. Without a load balancer the client would only dial the same node, so nothing expires.

**Cost.** One handshake per connection and minute.

**Tests.** `TestBusyClientReplacesItsConnectionOnlyWhileTheAgeLimitIsEnforced`.
