# A waiting proxy never reloaded its certificates

**Found by** an independent model-run test of the clients.

**How it showed.** A proxy that had started with another authority's certificates stayed down after the right ones were installed.

**Cause.** It waits for an endpoint inside `node.Start`, and reloads began only afterwards.

**Fix.** Each round of that wait reloads changed files.

**Cost.** Three file reads per second of waiting.

**Tests.** `TestProxyThatWaitsForAnEndpointLoadsNewCertificates`.
