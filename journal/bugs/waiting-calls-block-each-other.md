# The waiting calls of many HTTP/1.1 connections kept each other from starting

**Found by** a rerun of an earlier model-written case, which passes at 721eff7e.

**How it showed.** One client sent a get on each of 1,500 connections every 0.4 s, to a cache of 256 MiB. From its first burst on, every call of every account was refused.

**Cause.** Since [the shares of a connection](large-calls-fill-connection.md), a call waits at the gate while its connection lacks memory. A call over HTTP/1.1 holds 20 KiB by then, which the queue does not count. The connections took three quarters of the budget, and 816 waiting calls the rest. None could start, and each that expired was replaced.

**Fix.** Such a call has no other account on its connection, so it waits for no share of that. If its reply finds no memory, it starts and is refused, which returns its own.

**Cost.** A page over HTTP/1.1 is refused during a short lack of memory, as at 721eff7e.

**Tests.** `TestBurstOverManyConnectionsLeavesNoCallWaitingForMemory`.
