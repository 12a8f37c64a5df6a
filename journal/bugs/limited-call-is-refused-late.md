# An HTTP call above its account's limit was refused after a second

**Found by** an independent model-run test of the reports.

**How it showed.** One or two refusals in a hundred took up to 1.01 s, where the manual says 500 ms.

**Cause.** The HTTP server's queue and the loop's each held the call for up to 500 ms.

**Fix.** The server passes its wait on with the request, and the loop subtracts it for an account with a limit.

**Cost.** One reading of the clock per HTTP call.

**Tests.** `TestWaitInTheHTTPServerCountsTowardsTheRefusalOfALimitedCall`.
