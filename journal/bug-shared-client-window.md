# One account's writes filled a Go client's window for all

**Found by** an independent model-run test of overload, in one run.

**Symptom.** A front end serves many accounts through one client. During one account's flood of large writes or pages, the others' calls waited behind it, and failed after half of their timeout.

**Cause.** The client's windows were first in, first out, without regard to accounts.

**Fix.** A window is a `FairLimiter`. A lone account gets as much of it as before, and others pass its queue.

**Still open.** The limit on outstanding calls, 65,536 by default, is shared too. A flood that reaches it is refused together with the other accounts' calls. `clientcore.TestKnownBugOneAccountCanFillTheLimitOnOutstandingOperations` shows it.

**Cost.** Each write and page hashes its account twice.

**Test.** `clientcore.TestWriteOfAQuietAccountPassesThoseThatWaitForTheWindow`.
