# Admission queues and credit

[The manual](../docs/overload.md) describes the design. This entry has its reasons, and what failed on the way.

## Problem

At twice a cell's capacity, goodput collapsed. Seven known issues were about overload. An independent model-run review found three causes: senders inferred congestion from a latency that includes distance and elections, the load had a floor and no initial ceiling, and admission could not see the debt of the merges.

## Count

| | Before | After |
| --- | --- | --- |
| Feedback algorithms | 6: `AdaptiveLimit`, `DelayLimit`, `PathDelay`, `CongestionEstimator`, `attemptLimit`, the throttle's share | 2: the credit rule in `window.adjust`, and the send interval |
| Limiters that refuse by account | 14 | 1 type of queue, at 4 kinds of resource. 2 memory budgets remain: stalled operations, and `MaxOutstanding`. |
| Flags in errors | 2 | 1, only for the previous client |
| Tuned values of these mechanisms | 58 removed | 44 added |

The values are the named constants and policy fields that the change removed or added. The product code grew by about 430 lines in the main commit, because the queues, the client's fairness and the handshake share are new.

## Where the design differs from the review

The review proposed that a receiver computes a cumulative grant from its local waiting time alone. Two existing kinds of test rule that out, by reasoning: this variant was not built. In the scenarios with slow links, the queue is in the network, and the receiver is idle. In the fleet with four cores, it is in the kernel's packet path, and the loop is on time. So the receiver reports what only it knows, the time for which it has held a request and the wait in its queues, and the sender applies one rule to the remainder. Elections and commits still never count. The receiver needs no state per connection.

Credit for a whole connection was not enough either. If a store's writes are the limit, it would hold back the gets of the same client. So a flow that has waited gets a limit of its own.

## Steps

All figures are single runs of the fleet simulation or the scenarios, unless they say otherwise. The *small cell* is that of `TestCachesWithoutCPUServeTheirCapacityInALastingOverload`, with a capacity of 11,250 per second under the old design.

| Change | Before it | With it |
| --- | --- | --- |
| Queues and credit, by request count | Both known bugs of slow links | Fixed. But gets of 8 KiB over 250 KB/s fell to 0, because replies cost nothing. |
| Replies cost credit | That | All floods of large replies pass. |
| The receiver chooses a send interval from its loop's lateness | | Get p50 260 ms at 40,000 per second. It cannot see a saturated packet path: 9% of the forwarded calls failed. **Dropped.** |
| The sender chooses it, if the receiver has many senders | That | 128 ms, and 1.1% |
| The send interval is no wait | 1.1% | None |
| A target of 50 ms instead of 100 | 109,000 per second at twice the capacity | 55,000. A starved cache blamed its own lateness on the stores. |
| The sender subtracts its own loop's lateness | That | 107,000 |
| A flow whose work has expired waits for a third as long | Get p50 1.67 s in a flood | 0.99 s, and a sixth of the errors in the second second after it |
| A new flow goes first | 66 errors of a quiet account that shares the clients | 9, but more pages and fewer calls were served |
| Only if its request is small | That | None, at 13,000 per second |
| Only heavy flows are told of their wait | On real processes, 7 errors of a quiet account behind slow scans | 1, in another noisy run |
| Small requests may overdraw the tokens | A quiet put took 38 ms beside a throttled account | Under 20 ms |

In the small cell, four times the capacity now gives 13,000 per second for 60 s, and 97% of the old capacity in the first second. Errors end within 2 s.

## 5,000 clients on caches of one core

Their handshakes take 25 s of the share. Before, 3,000 clients never recovered. With queues and credit alone they needed over 24 s, and 5,000 did not recover. Each of these helped, in the order of the experiments:

| Change | Effect |
| --- | --- |
| The least credit falls from 48 to 12 as the wait grows | 3,000 clients recover within 18 s. |
| A send interval that grows with the square | A third fewer errors in the last 6 s of that |
| Pings and new dials wait longer at a peer with many senders, and a probe is that ping | 5,000 recover within 30 s. |
| Timeouts double the send interval | Without it, they took 37 s. |

Two attempts to probe sooner, for a call near its deadline, each brought the collapse back. An initial credit of 48 delayed ordinary bursts. It also showed that calls waited behind a paused cache for 200 ms, once no attempt was left to hedge. They now move on by the rule of a hedge. The simulation used to run all handshakes at once, and now accepts them as a node does.

While the handshakes last, most calls still fail. A flood after such a start was not made to pass on these machines.

## Handshakes on real processes

All nodes shared one CPU with six busy loops, and 1,000 TLS clients started at once with 7,000 calls per second. One run each:

| | Goodput over 24 s | Errors end |
| --- | --- | --- |
| Without the share | 4,896 | Between 12 and 15 s |
| With it | 6,885 | Between 6 and 9 s |

[The earlier fix](bugs/handshakes-starve-event-loops.md) started one handshake per round of the run queue, so a long round starved them. The batch now grows with the CPU time of the round. A unit test covers that; the experiment with health probes was not repeated.

## A hot tenant on real processes

One cell with separate caches had one CPU of a busy host, and one account offered 130,000 puts per second for 20 or 30 s. *Others* share its clients.

| Clients | Servers | Goodput | Errors of the others | Get p50 of another client |
| --- | --- | --- | --- | --- |
| Old | Old | 14,900; 19,100 | 36,505; 15,167 | 240; 233 ms |
| New | New | 41,900; 33,400; 32,900 | None | 79; 79; 80 ms |
| New | New caches, old stores | 35,600 | None | 71 ms |
| New | Old | 34,500 | None | 121 ms |
| Old | New | 10,600 | 26,869 | 236 ms |

The old servers completed about a fifth more writes than the new ones, in larger batches, but most of them too late. The old client collapses by itself, so it must be upgraded. Before its latency limited the connection to an old node, the new client got 12,500 there.

With the whole CPU saturated, the store's queues stay empty. The excess waits for the credit of the connections, and other accounts wait in the same sockets and run queues. That is why their gets are slow.

## Floods on real processes

[The performance page](../docs/performance.md#four-times-the-capacity) has the figures. These runs found four faults that the simulation's default sizes had not:

| Fault | Cause | Fix |
| --- | --- | --- |
| A cache panicked under overload. An independent model-run test found it. | Once light flows had a wait of 0, the first poll of a queued get could precede its first attempt. | The poll counts from the start. |
| Pages of 256 KiB gave a quiet account a p50 of 0.8 to 1.7 s, and errors | An iteration started a hundred of them. | Their size counts: 62 ms, and no error. |
| Sequential gRPC callers got `unavailable` for large puts | They waited for credit until the cache's limit of 1 s. | They get `resource_exhausted`. |
| In a simulated flood of 900,000 per second by 5,000 clients, 4,746 calls of a quiet account failed | 4,704 met a full budget for stalled operations. | Slow operations keep running instead. That run was not repeated. |

**Wrong guess:** that the send interval caused the delay behind large pages. Turning it off for large replies, and for up to 48 senders, changed nothing there, and failed quiet accounts in the small cell. A limit of 500 ms on a cache's wait for credit failed forwarded calls. Neither was kept.

## Cost

The main workload at 350,000 per second on 12 cores, with separate caches, in three alternating runs of 10 s. They compare the commit that replaced the limiters with its parent.

| | Server µs per operation | Client and generator µs | Worst get p99, ms | Steal |
| --- | --- | --- | --- | --- |
| Before | 25.7; 24.8; 23.7 | 28.7; 28.2; 27.5 | 16.0; 4.7; 4.0 | 1.0; 0.2; 0.1% |
| After | 25.7; 24.7; 23.9 | 29.2; 28.7; 28.1 | 5.8; 5.1; 4.5 | 1.9; 0.5; 0.3% |

The servers' CPU is unchanged, and the client's rose by 0.5 µs. The p99 follows the steal, so a loss of up to 0.5 ms cannot be excluded.

Two tests have wider limits. A store whose only queue is its socket now delays a quiet account by 108 ms, where the old limit was 60. And a slow cache loses 0.138 of the keys instead of 0.129, as the mean of four seeds, which the send interval causes. The old code exceeded that test's limit of 0.14 per period on two of those seeds.

## Floods of 60 s

Floods of 7.5 s had served 58 to 103% of the puts. The servers' goodput varies by a factor of two from one second to the next, with flushes and merges, so a capacity from 7.5 s and a flood of 7.5 s compare different states. In a flood of 8 KiB puts, the loops had 43% of the CPU, the stores' workers 26%, sockets 14% and the scheduler 13%. The caches shed one put for every four that they served, which costs about 3% by estimate. Over 60 s, the goodput was at least the capacity, without any change.

**A quiet account failed on a shared client** 51 times in 60 s of 8 KiB gets. A trace of the expired calls showed only pages, on connections with a send interval of 200 to 360 ms and a credit of 48 to 146. A get took 9 of that credit but only 1 of its flow's turn, and a page 22 of both. So the pages got a tenth of the credit. A flow now pays for its replies in the queue too, and the next run had no failure.

**Wrong guess:** that some connections had too little credit for anyone. Letting a light flow overdraw left 13 to 15 failures. Without further conditions, it failed tests of slow links and of crowded caches. The commit "Keep a cache's credit behind clients' packets, and serve quiet flows" has it.

A quiet account's p50 is still 200 to 290 ms in these floods. The caches take the wait for their one CPU for a queue of packets, and set that send interval although they have only 32 clients.

**`unavailable` after 1 s.** Closed loops of 8 KiB puts got it twice. It recurred in all of five clusters that started together on a new virtual machine, and in none of the 18 that followed there. Those were gRPC puts of `benchmarks/callers`, and the two original runs were not repeated. In a profile of that phase on another machine, zeroing new pages took 39% of the CPU: the host maps a guest's memory at its first touch. So the stores were responsive, but a commit took over 1 s, and the cache gave up on a write that was then applied. It now waits until the deadline. A get still fails after 1 s, since another cache may be faster.

## Count after the gate

| | Before | After |
| --- | --- | --- |
| Feedback algorithms | 2 | 2. The gate uses the credit rule of flows. |
| Types of queue, and kinds of resource | 1 and 4 | 1 and 5 |
| Other limiters | The turns of HTTP/2 readers, the share for pages, the budgets for stalled operations and `MaxOutstanding` | The last two, and the gate's share of memory |
| Work outside the queues | Backups, imports, and HTTP calls until they were decoded | None |
| Batching delays for a flood | None | Paced reads and shared writes of refusals |
| Tuned values | 44 | 61 |

Three values went. Of the 20 new ones, 13 belong to the gate and HTTP/2, 3 to the client and credit, 3 to handshakes and 1 to backups and imports. Sizes that only estimate memory are not counted.

## Turns by account

A queue took turns among flows, so [a flood had a share for each range](bugs/flood-gets-share-per-range.md). It now has two levels of deficit round robin: the accounts of a class, and the flows of an account.

- **An account that has become empty stays in the round** until its next turn without debt. Otherwise one that sends a large request whenever its last has started would never pay for it, and one with evenly spaced small requests would always count as new. A random test with accounts at up to 90% of an equal share passed 2,000 seeds. The old queue failed the first.
- **A new flow with a large request yields to the account's other flows.** With a credit of 27 and a send interval of 0.7 s, a packet carries one page, and a get behind two of them expired.
- **Shedding looks at the account alone.** If a flow also had to be long within its account, the short flows of a flood over 80 ranges started too late, and a sixth of the goodput timed out.

The change also had to make the queue cheaper, because every request of a backlog passes it. Entries, flows and accounts are now pooled nodes, an account's first flow needs no lookup of its own, and a sweep runs only once some entry can be overdue. An empty queue holds its pools through a weak pointer, so thousands of idle connections keep no memory.

`BenchmarkQueue` times one push and one start behind a backlog of 10,000 items, in three alternating runs on a shared machine:

| Backlog | Before, ns | Before, bytes allocated | After, ns | After, bytes allocated |
| --- | --- | --- | --- | --- |
| One flow | 89; 71; 91 | 142 | 51; 46; 72 | 0 |
| One account with 100 lanes | 122; 102; 112 | 61 | 69; 65; 79 | 0 |
| 100 accounts | 118; 102; 132 | 61 | 57; 58; 92 | 0 |
| One item for each account | 203; 172; 238 | 0 | 125; 158; 202 | 0 |

A request that finds the queue empty passes none of this code.

Three tests of the fleet simulation were close to their limits, and the new order changed which seeds fail:

| Test | Seeds that failed before | With turns by account | Change | Then |
| --- | --- | --- | --- | --- |
| `TestColdStartMakesItsFurtherHandshakesGradually` | 2 of 8 | The default seed | [Dials that rise gradually](cold-start.md#two-floods-of-dials) | 0 of 8 |
| `TestBusyHostIsAvoidedAfterTheLossOfAZone` | 4 of 12 | 6 of 12 | A client avoids the slower of two caches at 1.25 times the usual threshold, instead of 1.5. Its latency had been about at the threshold. | 3 of 16 |
| `TestColdStartOf5000ClientsOnCachesOfOneCore` | 0 of 12 | 2 of 12, with one or two calls | None | 1 of 8 |

These tests still depend on their seeds. In a later sweep of 8, both cold starts of 5,000 clients passed all. The busy host failed 2. The shape of 5,000 front ends failed 3, without a failed call: its backlog was 6.4 to 8.9% against a limit of 6%, as in 2 of 12 seeds before. And the small machines had 9 failures after their cold start in 1.

## Callers without credit on small caches

Their flood stays [a known issue](../docs/known-issues.md#earlier-go-clients-can-collapse-a-small-cache). The simulated cell serves such callers without errors at 30% of its capacity for Go clients, and fails 29% of their calls at 40%.

The most that shedding could gain was tried with a cache that refuses every call at once. It answered those callers in time up to 75%. But from 50% on it received no more packets than at its limit of about 1,600 per second, while it served nothing, and single calls of current clients took 3.5 to 5 s. So no order or earlier refusal in the cache makes room. Closing such callers' connections was not tried, because they would redial, and a handshake costs ten packets.
