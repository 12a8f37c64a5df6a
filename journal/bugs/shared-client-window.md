# One account's writes filled a Go client's window for all

**Found by** an independent model-run test of overload, in one run.

**Symptom.** A front end serves many accounts through one client. During one account's flood of large writes or pages, the others' calls waited behind it, and failed after half of their timeout.

**Cause.** The client's windows were first in, first out, without regard to accounts.

**Fix.** A window is a `FairLimiter`. A lone account gets as much of it as before, and others pass its queue.

The limit on outstanding calls, 65,536 by default, was shared too: a flood that reached it was refused together with the other accounts' calls. It is now a `FairLimiter` as well. No call is refused below `MaxOutstanding`. Beyond it, accounts with few calls can use another quarter.

**Rejected on paper.** Taking that reserve out of `MaxOutstanding` would refuse a program that has set it to its number of goroutines.

**Cost.** Each call hashes its account. A client with several accounts can hold 1.25 times `MaxOutstanding` calls.

**Tests.** `clientcore.TestWriteOfAQuietAccountPassesThoseThatWaitForTheWindow`, `clientcore.TestAccountAtTheLimitOnOutstandingOperationsLeavesSpaceForOthers`.
