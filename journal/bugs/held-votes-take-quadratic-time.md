# Held votes took quadratic time

**Found by** an independent model-run test of [the fix that holds votes after a skip](forgotten-vote-after-skip.md), which caused it.

**How it showed.** With 12,000 ranges, one store died while another restarted. The last range served after 10.7 s instead of 5.0 s, and on busy CPUs after 45 s instead of 10 s. Meanwhile `status` said that the witnesses did not answer, and advised `zephyr remove`.

**Cause.** Each new vote and each reply made the store check all held votes, which took 54% of its loop. The status named every held vote beside a silent voter, whatever the witnesses did.

**Fix.** Votes are indexed by range. A reply has only the votes checked that wait for it, and all are visited four times per second. The status names a vote only if a call to one of its witnesses has failed.

**Cost.** Two queues of range IDs, and one per witness. Holding the votes still costs time: side by side, the same test then measured 7.0, 7.5 and 8.6 s, against 4.4 to 4.9 s without held votes. The rest was not profiled.

**Tests.** `TestHoldingAVoteChecksNoVoteOfAnotherRange` and `TestStatusBlamesNoAnsweringWitnessForAHeldVote`.
