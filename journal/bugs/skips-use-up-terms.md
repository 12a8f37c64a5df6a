# Repeated skips could use up a range's terms

**Found by** an independent model-run test of recovery, by reading.

**How it showed.** A position has 24 bits for its term, and a skip leaves out 1,024 terms. A store that kept restarting while its peers were
down skipped them at each boot. After about 16,000 boots, which a crash loop reaches within a day, its next election would have panicked.

**Fix.** A replica saves the higher term only once a majority is live, or before it handles any message but a pre-vote. A skip that is saved is
soon followed by an election and the absence of the voter, which ends further skips. It costs nothing.

**What remains.** A range can still have only 2^24 elections, and each separate restart beside a newly failed voter counts as 1,024 of them.

**Tests.** `TestRestartsWithoutAMajorityUseNoTerms` and `TestPendingSkipAcknowledgesNothingInASkippedTerm`.
