# A cold start of thousands of clients collapses

**Found by** runs on many machines, and shown on one by an independent model-run test of overload.

**Symptom.** 4,000 clients start at once under TLS, at 50,000 requests per second, against nodes on 3 CPUs. Nearly all requests still fail 30 s later. After a ramp the same load has no error.

**Cause.** In a profile, a cache's event loops hardly ran. At its connection limit, each new connection searches all leases under the budget's mutex. Finished handshakes had left their own budget by then, so any number could wait for that mutex, and garbage collection took half of the CPU. A loop needs the same mutex to close a connection.

**Fix.** A connection counts as a handshake until it is admitted. New connections queue on a mutex of their own, so a loop waits for one at most. A TLS handshake whose dialer has hung up in the kernel's queue is not answered. That was the first guess, and changed nothing by itself.

**Still open.** Of seven runs after the fix, on a shared host, two recovered in time, one recovered after about 28 s and four did not. In those, the one process that holds all 4,000 clients fell far behind its schedule. An earlier profile of it had 58% in timers, about half of that for operations that each poll for a responsive cache (`waitForCache`). One timer for each client, and a backoff between dials that time out, are the next things to try. The fleet simulation recovers from its cold starts, so no deterministic test shows this.

**Cost.** Two system calls at most for each new connection.

**Tests.** `budget.TestCloseDoesNotQueueBehindWaitingConnections`, `budget.TestAcceptSkipsAbandonedTLSHandshakes`, `transport.TestConnectionCountsAsHandshakeUntilItIsAdmitted`.
