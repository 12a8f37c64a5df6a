# An account got twice its limit from loops that took turns

**Found by** an independent model-run test of the clients' limits.

**How it showed.** An account with a limit of 300 writes per second got 530 to 590 over gRPC, from a cache with 8 loops. With 16 loops and batches it got 2.4 times its limit.

**Cause.** HTTP calls go to one loop for 256 requests, and then to the next. A loop that was idle for one heartbeat reported nothing, so the limit was divided among the few busy ones. The idle ones got that share too, and saved it for 1 s.

**Fix.** The loops of a cache now spend the tokens of one bucket. Caches can take turns likewise, so a cache also reports its mean rate for 1.5 s after its last request, which is the second that a burst can have saved plus the longest wait. In a model with 1 to 64 buckets, batches of 1 to 1,000, and 0.5 to 20 times the limit, the admitted rate is then within 8% of the limit or of the lower demand. It was up to three times the limit.

**Those reports alone did not suffice.** With a bucket for each loop, real processes served 361 and 364 per second, because the reports lag. With reports for 1.7 s they served 304 and 322, but refused 2% of an account at four fifths of its limit. Turns among real caches were not measured.

**Cost.** A request of an account with a limit takes a mutex three times. A flood that moves to another cache gets a smaller share for up to 1.5 s.

**Tests.** `TestLoopsOfACacheSpendTheSameTokens` and `TestLimitHoldsWhileCachesTakeTurns`.
