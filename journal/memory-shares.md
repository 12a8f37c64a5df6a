# Shares of memory by account and destination

[The manual](../docs/overload.md#shares-of-memory) describes the rule. It fixes five bugs: [a dead cell at a proxy](bugs/waiting-calls-fill-gate.md), [waiting pages](bugs/waiting-pages-hold-memory.md), [a waiting operation of a batch](bugs/waiting-operation-holds-batch-memory.md), [a flood on a shared connection](bugs/flood-takes-connection-memory.md), and [the first account of a batch](bugs/batch-shed-with-first-account.md).

## The problem

Five places divided what a request holds, each by a different key: the Go client by account, the gate by account and kind, a cache's stalled operations by the hash of account and range, and the cache's and the proxy's memory by connection. None could bound a destination, because thousands of accounts with one call each are thousands of holders.

## Options

All but the last were rejected on paper.

| Option | Why not |
| --- | --- |
| Count each request for its pair of account and destination from the start | A flood over 100 ranges gets 100 shares. The gate does not know the destination, and a client knows only the cell. |
| Limit both the account and the destination from the start | A lone flood fills its destination, and the quiet accounts of that healthy range are refused. |
| A second budget for stalled work | It doubles the bound on memory, or halves what a lone account may run. |
| Evict the oldest call when a new one has no memory | The gate would have to cancel calls in its backend. Old calls are also those of a slow but healthy range, whose writes would end with unknown outcomes. |
| One budget, in which work moves from its account to its destination when it stalls | Chosen. Whoever routes a request knows best that it has stalled, and tells the owner of its memory through a `StallFunc`. |

The budget admits everything up to 80% of its capacity, stalled or not. A program that sets `MaxOutstanding` to its number of goroutines therefore still waits through an election. A cache counts bytes by account only while a connection's memory is contended, so a usual request makes one call to its lease, as before. [Large HTTP calls](bugs/large-calls-fill-connection.md) needed a second step.

The gate's key of account and kind, and the cache's hashed key for stalled operations, are gone. The headroom that a page needs in [the lease](client-limits.md) stays, because it holds for any number of accounts.

## The cost

Each pair of runs was side by side on a shared host, with all nodes of a cluster on one CPU, and the builds changed CPUs between runs. The main job had 32 clients, a two-hundredth of its keys and 12,000 operations per second for 15 s, and compares the commit of the rule with its parent. The gets over gRPC came from sequential callers, and compare that parent with a build that has all later changes to the gate and the queues.

| CPU time per operation, µs | Before | After |
| --- | --- | --- |
| The main job's servers | 69.1, 75.4, 64.6 | 78.3, 71.9, 64.1 |
| Its generator | 17.2, 15.3, 17.1 | 18.1, 19.2, 17.4 |
| The servers, for a get over gRPC, sorted | 13.7, 17.0, 18.6, 21.1 | 14.4, 16.5, 20.9, 22.0 |

The servers' means differ by 2.5% and 5%, and runs of one build by 17% and more, so these figures show no cost, and exclude only a large one. The generator was slower in all three pairs, by 0.3 to 3.9 µs. Its client adds only a few comparisons to a call, but that difference was not traced.

By reading, a get or put that does not wait makes no further lookup or allocation at a cache or in the Go client. A native call at a proxy adds a hash of its account, two uncontended locks and two allocations. An HTTP call reads its connection's free memory twice more, and reserves its memory in one step instead of three.

## What remains

A call counts for its account until it stalls. A cache shortens that to the first poll once a range is silent. A client knows no ranges, and learns of the stall from a failed attempt: after 0.1 s if the range has no majority, and after 0.9 s if it only commits nothing. By calculation, 3,000 HTTP calls per second of the second kind fill the gate of a proxy of 1 GiB, where 580 of either kind did before.

Pages reach that limit sooner, because each holds 0.5 MiB. They therefore return that memory after 100 ms at a proxy, or when a cache has forwarded them. The containment mode of the promise check runs a proxy and caches of 128 MiB, a client with `MaxOutstanding` 600, about 300 calls per second for the unavailable range on each path, and a flood. With all its nodes on four CPUs, 67 to 108 quiet calls still failed in each of three runs, against 1,784 in a longer run with only the first part of [the fix for large calls](bugs/large-calls-fill-connection.md). At those failures the gate held 4 to 9 MiB for running calls of up to 100 accounts, and mostly less than 1 MiB for stalled ones.

A fix would have to tell such calls apart on arrival. A cache could name the bounds of a silent range in its refusal, and the client and the gate could then look up each key. That adds a lookup to every call while a range is down, and a field to the protocol. It was not built.

A store is unchanged. Its writes in flight were already divided by range, each of which takes at most what it leaves free, and its accounts take turns in its queues.

## A second look at the strict run

The strict form of the containment check ran four more times on four saturated CPUs of a shared host, and 25, 2, 2 and 7 quiet calls failed. Its failures led to three changes, each with a deterministic test. The runs scatter too much to show what each gains.

| Failure | Cause | Change |
| --- | --- | --- |
| A quiet batch was refused on arrival at the gate. | By reading: a full queue refused every account with half of the mean backlog. Beside hundreds of accounts with one call each, two calls are that much. | It also needs half of the largest backlog (`TestFullQueueRefusesOnlyTheHeaviestAccountsOnArrival`). The last two runs had no such refusal. |
| A quiet listing was refused for a cache's memory without a wait. | By reading: [the headroom for gets](bugs/write-flood-of-many-accounts.md) applied to every page. | It applies from 128 waiting requests on (`TestPageWaitsForMemoryThatAnotherConnectionHolds`). |
| The Go client had no free slot. | A stalled call kept its slot until its deadline, however full the budget had become. | Each further attempt tests its share (`TestStalledCallsGiveWayToLaterOnesOfOtherAccounts`). It came after those runs. |

The strict form cannot be made independent of the machine's speed. Its 1,100 callers of the unavailable range have an account each, and share a client with 750 slots. Most of their gets *succeed*, from the caches. Once a starved machine takes a second for each, those running calls fill the client, and each account holds exactly what a quiet one asks for. One traced refusal at a cache showed the same at the gate: 78 accounts held 4.8 MiB of running calls, beside 2.4 MiB of stalled ones, of 7.5 MiB.
