# Listings of an unavailable range fail those of healthy ranges

**Found by** an independent model-run check of clients' histories.

**How it shows.** Four to six of twelve ranges lost their majority, while one Go client sent each 30 listings per second. Up to a third of the listings of the other ranges got `resource_exhausted`.

**Cause.** A page reserves over 512 KiB of its connection's budget, and keeps that while it waits for a leader or a barrier. `stallIfPossible` gives each pair of a range and an account a share of cost units, but leaves those bytes reserved. Later pages then wait in the admitter, whatever their range.

**Fix.** A page without items returns those bytes when it stalls, and reserves the true size of its result. Other operations move their bytes to the share of their range. That alone leaves the pages of the last 250 ms, and a connection has room for only 35, so the requests for a range that has gone silent stall at their first poll. [The design](../memory-shares.md) has the rule and its cost.

**A first fix was incomplete.** It passed once, and later failed 163 gets and puts of 12,000 calls. A page for a range without a majority fails after 100 ms, so it was never late, and the client's retries kept the account's share full of young pages. The account's gets then had no share. Such a page now stalls at its first poll, and work that waits for its memory has another share than work that would be refused.

**Tests.** `TestRequestsForAnUnavailableRangeFailNoneForAHealthyOne`, for each kind of request, with one account and with many, and `TestWaitingPagesLeaveMemoryToTheGetsAndPutsOfTheirAccount`.

**A second gap.** Another independent model-run test sent 2,000 calls per second of one account to a range without a majority, and 5 to 9% of that account's listings of a healthy range failed. The stalled work had used up its share of *cost*. Further pages then kept running, as they may while the loop has room, and kept their 0.5 MiB too. An operation now moves its memory first. The healthy listings then took at most 30 ms. Two wrong guesses changed little: that the waits for the unavailable range reduced the account's credit, and that its pages held their memory until the first poll. `TestPagesBeyondTheCostOfStalledWorkReturnTheirMemory` shows it.
