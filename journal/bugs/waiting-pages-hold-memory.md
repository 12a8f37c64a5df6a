# Listings of an unavailable range fail those of healthy ranges

**Found by** an independent model-run check of clients' histories.

**How it shows.** Four to six of twelve ranges lost their majority, while one Go client sent each 30 listings per second. Up to a third of the listings of the other ranges got `resource_exhausted`.

**Cause.** A page reserves over 512 KiB of its connection's budget, and keeps that while it waits for a leader or a barrier. `stallIfPossible` gives each pair of a range and an account a share of cost units, but leaves those bytes reserved. Later pages then wait in the admitter, whatever their range.

**It is open.** A fix would release the bytes of a page without items when it stalls, or charge them to the share of its range.

**Tests.** `TestKnownBugListingsOfAnUnavailableRangeFailThoseOfAHealthyOne`. In its control, gets wait for the unavailable range.
