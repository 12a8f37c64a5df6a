# `Dial` failed while any cache was paused

**Found by** an independent model-run test of the calls.

**How it showed.** One dial in ten failed after 5 s, although its endpoint was healthy.

**Cause.** The client gets the cells from a seed, and then watches a random cache. The kernel of a paused process accepts that connection, and a pending handshake counts as progress, because it takes seconds at a busy cache.

**Fix.** After half of the dial's time, the cells suffice. The spans that the second cache would send only save hops.

A fixed wait of one second was rejected. When thousands of clients start at once, it would make each dial further caches before its first handshake has ended.

**Cost.** Such a dial takes half of its timeout, 2.5 s by default.

**Tests.** `TestClientBecomesReadyBesideAPausedCache`.
