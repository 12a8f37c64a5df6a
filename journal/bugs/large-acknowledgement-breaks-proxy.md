# A large acknowledgement broke a proxy's shared connections

**Found by** an independent model-run test of the clients.

**How it showed.** An `AckGarbage` of 1,000 entries with keys of 67 bytes succeeded at a cache, and always failed through a proxy. Each attempt closed a connection that all callers share.

**Cause.** Only package `client` divided acknowledgements, so the proxy sent a frame above the limit.

**Fix.** Package `clientcore`, through which both pass, sends the parts one after the other. They keep the account of the whole. A refusal after the first part is `unavailable`, because `resource_exhausted` promises that nothing changed.

**Cost.** One round trip per 40 KiB.

**Tests.** `TestBoundaryRequestsHaveEqualResultsAtACacheAndAProxy` and `TestShedPartOfAnAcknowledgementDoesNotPromiseThatNothingChanged`.
