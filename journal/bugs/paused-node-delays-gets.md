# A node's failure delays some gets for hundreds of milliseconds

**Found by** [the benchmark of failures](../../docs/performance.md#failures).

**How it shows.** At 360,000 arrivals per second, the slowest get took 365 and 345 ms when a node was paused. It took 527 ms in one of two runs in which a node was cut off, with four refusals. The target is 100 ms.

**Cause.** It has not been traced. [An earlier analysis](../node-return.md) says where the slowest requests waited at half of that size.

**It is open.** The next step is a trace of the slowest gets at the full size.

**Tests.** It has only that benchmark.
