# A Go client kept the routing of an isolated cache

**Found by** an independent model-run test of the clients.

**How it showed.** A cache lost its links to all other nodes, but still answered clients. Those that watched the routing there failed for the whole partition if its last list named no other working cache of the cell, although their endpoints had one.

**Cause.** The client took the answer to a ping as proof that the routing was current, and the cache called its snapshot complete however long its controller had been silent.

**Fix.** When a cache turns unready because it is isolated, it disconnects its watchers. Until that ends its snapshots are not marked as complete, so a client tries another cache. Clients of earlier releases do so after a timeout. At first today's did too, and a model-run test of the fix saw 3 of 16 gateways give up during it, so they now leave at once.

Sending no snapshot was rejected. A cache whose own stores are all down counts as isolated too, and a client that knows only this cache must still find the other cells.

**Cost.** A client needs the 30 s after which the cache counts as isolated. While every cache is isolated, each client reconnects once or twice per second.

**Tests.** `TestClientLeavesTheRoutingOfAnIsolatedCache` fails without the fix. `TestClientsOfTheOnlyCacheContinueAfterItsIsolation` guards the way back.
