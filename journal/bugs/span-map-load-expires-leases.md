# A controller that loads millions of spans lets the leases expire

**Found by** [the estimate of the capacity](../../docs/performance.md#capacity).

**How it shows.** It has not been observed. It is expected once a controller needs over 10 s to load the map from spans to cells.

**Cause.** Every controller holds the whole map, and the leases end after 10 s without a renewal.

**It is open.** A fix would renew leases before the map is loaded.

**Tests.** It has none.
