# A cold start of thousands of clients collapsed

**Found by** runs on many machines, and shown on one by an independent model-run test of overload.

**Symptom.** 4,000 clients start at once under TLS, at 50,000 requests per second, against nodes on 3 CPUs. Nearly all requests still fail 30 s later. After a ramp the same load has no error.

**Cause.** In a profile, a cache's event loops hardly ran. At its connection limit, each new connection searches all leases under the budget's mutex. Finished handshakes had left their own budget by then, so any number could wait for that mutex, and garbage collection took half of the CPU. A loop needs the same mutex to close a connection.

**Fix.** A connection counts as a handshake until it is admitted. New connections queue on a mutex of their own, so a loop waits for one at most. A TLS handshake whose dialer has hung up in the kernel's queue is not answered. That was the first guess, and changed nothing by itself.

That passed one run of five. A profile of the clients showed the rest: 89 s of CPU for handshakes, of which 6 s were needed.

| Cause | Fix |
| --- | --- |
| A peer or the routing watcher dialed again after 1 or 2 s of silence, even if its handshake was only queued. Queues are first in, first out, so each end worked on the handshakes that were about to be abandoned. | Silence counts towards a new dial only after the handshake. A dial that no machine has accepted is still repeated after 2 s. |
| One timeout covered the wait for a dial slot and the handshake, with the same effect. | Each has its own. |
| The watcher left a cache that was 1 s late with a pong, and every second failure asked all endpoints again, over new TLS connections. The count of failures started anew with each success. | For a minute after such a timeout, new watches wait 5 s. |

The first two alone did not end the collapse. With all three, errors end about 7 s after the start.

**A client without CPU.** On a shared host, only 8 of 13 runs then recovered in time, and on idle CPUs all three. The rest showed once the 4,000 clients had one CPU and offered 6,000 requests per second. After a ramp they had no error. After a cold start they served about a fifth for all 40 s, and lost 600 watches per second to timeouts. A loop reads 512 sockets per iteration, and its iterations were so slow that the watcher's timer fired before a reply that had arrived was read. Each timeout cost another handshake, and every second one a discovery.

The watcher now counts its wait for a reply in timers of 20 ms, as a peer does, so a late loop extends it. In the same run no watch timed out, and errors ended after 9 s. With half a CPU they ended after 37 s, where nearly nothing had succeeded before. These are single runs.

What remains is the work itself. On idle CPUs, 7% of the requests of the first three seconds got `resource_exhausted`, and none failed later.

**Wrong guess.** The timers of operations that wait for a responsive cache were a consequence, and are unchanged.

**Cost.** Two system calls at most for each new connection. A partition that begins during a handshake is noticed after 5 s instead of 2 s. A client whose second watched cache falls silent within a minute leaves it after 10 to 15 s; only its routing hints wait for that.

**Tests.** `budget.TestCloseDoesNotQueueBehindWaitingConnections`, `budget.TestAcceptSkipsAbandonedTLSHandshakes`, `transport.TestConnectionCountsAsHandshakeUntilItIsAdmitted`, `transport.TestDialIsHandshakingUntilThePeerAnswers`, `rpc.TestSilenceCausesANewDialOnlyAfterTheHandshake`, `clientcore.TestWatcherLeavesBusyCachesOnlyOnce`, `clientcore.TestBacklogOfClientDoesNotCountAgainstWatchedCache`.
