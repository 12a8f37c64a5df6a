# A hedge turned the refusal of a write before the finalization into `unavailable`

**Found by** repeating the integration tests on a loaded machine. `TestNewCallsAndFieldsNeedFinalizationOnEveryInterface` failed in one of four runs.

**How it showed.** A `DeleteVersion` in a cluster of version 4 got "unavailable: an earlier attempt may have been applied" instead of `invalid_argument`.

**Cause.** A hedge, which can leave after 25 ms, marked a write's outcome as unknown at once, and the first refusal ended the call although the other copy was
still in flight. That the failed run had a hedge, and not a timeout, is inferred from the code.

**Fix.** A refusal for the cluster's version waits for the other copy, whose reply decides. It leaves the outcome known.

**A rejected variant** also reported a write as shed if both copies were. That is true, but such writes then stop retrying at the lowest rate, and in four of
seven seeds of `TestKeysStayUnlessOneCacheIsSlowerThanAnother` overloaded clients moved keys between caches, against none before.

**Tests.** `TestHedgedWriteIsReportedAsRefusedOnlyIfEveryCopyWas`.
