# Large gRPC and JSON calls fail quiet accounts on their connection

**Found by** the containment mode of the promise check, after [the shares of memory](../memory-shares.md) had been added.

**How it shows.** One account sent 40 concurrent batches of 100 KB over a shared HTTP/2 connection, to a cache or proxy of 128 MiB. About 15% of the other accounts' calls on it were refused for the connection's memory. With calls for an unavailable range beside them, a quiet listing never had two seconds without a refusal. Some refusals over gRPC-Web had the JSON form, which its clients read as `unavailable`.

**Cause.** The gate assumed that its budget is smaller than a connection's share, and that it sees all memory. Neither holds. Other connections shrink that share. A body of over 32 KiB is read without a ticket, and then waited with four times the memory that the queue counted. A page got its ticket first and its memory afterwards, so it was refused where it should have waited, and it kept 0.5 MiB while it was stalled. By reading, a large call that waited in the gate also held the connection's receive window, and so the bodies of all other calls.

**Fix.** The gate applies the shares to the connection's free memory too, and reserves a call's memory when it starts it. A stalled call returns that of its reply. A large body counts for the account in its first 32 KiB, and a batch beyond the connection's share gets a lease of its own. The queue counts what a waiting call holds, including the rest of its body, whose window then returns at once. The shares leave the headroom of a page free.

**Wrong guess.** Letting all stalled work take four times the free memory, like one account, left too little of 16 MiB for a quiet account with a page and a put in flight. It takes twice the free memory.

**Tests.** `TestLargeCallsLeaveMemoryToAQuietAccountOnTheirConnection`, `TestLargeWaitingCallsLeaveTheConnectionOpenToOthers`, and the gRPC-Web case of `TestFloodIsRefusedBeforeTheBackendAndAQuietAccountPassesOnItsConnection`.
