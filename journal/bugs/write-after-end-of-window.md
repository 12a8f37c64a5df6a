# A write was proposed just after the end of its retry window

**Found by** the promise check, in one run with position holders.

**How it showed.** A put was sent 1.3 ms before the end of its window. A get that began just after that end found no object, and the put then succeeded.

**Cause.** The leader compares `first_sent_at` and its clock in whole milliseconds, and accepted the one in which the window ends. So a write could be proposed up to
1 ms late, and [the witnesses' record of it](late-commit.md) could follow the get. The put's `modified_at` was in the last 40 µs of a millisecond, about 1 ms after the start
of the get. The run was not repeated.

**Fix.** That millisecond is excluded. Only the leader tests the window, so no entry changes its effect.

**Cost.** A new attempt has up to 1 ms less. A retry still gets its first result.

**Test.** `TestNoWriteIsProposedAfterTheEndOfItsWindow`. Another test of the table had required the acceptance at exactly 30 s, and now requires the refusal.
