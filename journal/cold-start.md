# A cold start of thousands of clients

## Problem

5,000 clients started at once on three caches of one core, with 15,000 calls per second. In the fleet simulation, calls failed for 27 s. Each figure here is from that simulation, with an eighth or a sixteenth of the clients and of the caches' speed.

| Time | What the caches did | What the clients did |
| --- | --- | --- |
| 0 to 2 s | One handshake for each routing watch, with all their CPU | Waited |
| 2 to 24 s | Three more for each client, with a quarter of it | Waited for those, up to the timeout of 5 s, beside an idle connection |
| Later | A sixth of the packets were pings of the watches. | |

## Options

| Change | Failed calls | All clients are ready after |
| --- | --- | --- |
| None | 13,700, with 625 clients | 11 s |
| Calls share the watch's connection, and prefer a connected cache | None on one seed, 500 to 1,000 on others at about 20 s | 19 s, behind the others' further handshakes |
| No further dial for a multiple of the send interval | The same, because hedges and retries dialed | 19 s |
| No dial by a hedge or retry either | Up to 3,000, later: a dip of the interval ended the wait of all clients at once. | 7 s |
| The wait never shrinks | None on 8 seeds. But a short burst kept small fleets on one cache for long. | 7 s |
| A further dial at random times | None on 8 seeds. But 500 busy clients stayed unbalanced after a flood. | 9 s |
| **One call in 64 dials** | None on 8 seeds | 9 to 10 s |

An earlier variant ran once at the full size, without a failure. After 100 s, clients have about five sixths of their further connections. Until then hit rates are lower, and the loss of a zone needs handshakes. Neither was measured.

[On 500 real machines](fleet-runs.md) with 39 cells, errors fell only from 2.9% to 0.63%. [Small machines](#small-machines) has their cause.

The first handshakes still take 9 s, since they get a quarter of the CPU once calls arrive. A caller of `Dial` waits for that.

## Small machines

**Wrong guess:** that the senders' lack of CPU and their slow dials cause those errors. One simulated front end with 117 idle caches had none, up to 2.4 times slower and with dials of up to 5 s. Nor had 24 front ends with 18 caches, with or without hosts that take up to 60%. The errors appear once the caches have little idle time too, as the real ones had with 13%:

| Costs of a cache, as a multiple of the calibrated ones | Dials | Failures in 6 s, of 90,000 calls | Get p99 of the worst 2 s |
| --- | --- | --- | --- |
| 1 | Up to 2 s | 0 | 1.5 s |
| 1.5 | Up to 2 s | 187 | 2.1 s |
| 2 | Prompt | 454 | 2.3 s |
| 2 | Up to 2 s | 1,479 | 2.4 s |

Like the real ones, they are refusals from the third second on. The calls that arrive during the handshakes form a backlog, which a nearly saturated cell needs seconds to serve, and a call waits for at most a third of its timeout. At most refusals the client had connections to all three caches, and none was much better, so sending calls elsewhere would not help. The factor was chosen to produce errors, so the model shows a possible cause and no rate.

A longer wait in the 1.7 or 5 s after a connection's first success cut the failures of the test's shape from about 1,300 to 750 or 280, in three seeds, and raised the p99 from 2.5 s to 3 or 3.5. It was not kept.

A wait of half the timeout for all calls cut them from 1,150 to 580, as the mean of 12 seeds. The errors of a flood then outlasted it by over 2 s, which `TestCachesWithoutCPUServeTheirCapacityInALastingOverload` forbids, so that was not kept either.

A second trigger appeared on the way. A Go client counts as ready at its proxy's first reply. If the proxies have no routing map yet, their endpoints forward all calls, and one cell that served as every proxy's endpoint refused 6,000 of 90,000. Waiting for the proxy's `/readyz` avoids that.

## Two floods of dials

The test has a sixteenth of the size. With an eighth, all of 8 seeds lost 7,700 to 9,500 calls between the 19th and the 28th second. Once the first handshakes had ended, the send interval dipped below 100 ms, no cache was crowded, and all clients dialed at once. A cache now stays crowded until its interval is 50 ms, and 6 of the 8 seeds lose no call in 23 s. The others lose 1,062 and 3,344. With 40 ms or 0, all 8 pass, but 500 busy clients stay unconnected for too long (`TestKeysLeaveSlowCacheAndReturn`), or keys move between equally overloaded caches. Any threshold releases all clients together, so a rate of dials is the better design. The number of calls that pay for a dial now falls with the square of the interval below 100 ms, and a cache stays crowded down to 12 ms. All 8 seeds then lose no call, and the busy clients still connect in time.

A flood has the same effect, and **is not fixed**. These runs have a sixteenth of the size, and raise the load from second 12 on to 160,000 calls per second, four times what the connected cell serves. Each row has two seeds.

| Change | Served in seconds 4 to 16 |
| --- | --- |
| A call that waits too long for credit no longer ends the crowded state, and the excess pays for no dial | 1 to 27% |
| That, and `unavailable` does not end it | 1 to 57% |
| That of the first row, and a silence of under 1.5 s does not end it | 2 to 22% on one seed, over 160% on the other |
| That of the first row, and silence ends it only with the connection, after 2 s or more | 117 to 203% |
| That, but only for a client that is out of credit | Under 10% |

**What stands in the way.** The onset silences a cache for all its clients, and a client cannot tell that from a pause. The fourth row serves the flood, over one connection per client, and did not slow the recovery from a zone's loss in this shape. But a call to a paused crowded cache then waits for 2 s, where `TestHeldAttemptsEndWhenTheCacheStopsOrTheClientCloses` requires less than 1 s. So none of these was kept.

With nearly all connections, after 100 s, even that variant stalls for 8 s, and without it the goodput was under 80% for all 20 s. One packet in flight on each of 5,000 connections is 0.6 s of a cache's CPU, a get passes that queue up to three times, and only replies carry a longer send interval.

### A second attempt

The oldest call of a flood is always near its deadline, so it starts a packet early, and the send interval has no effect. The table has the goodput of seconds 4 to 16 of the flood, in percent of the capacity, for one seed.

| Change | Flood from second 12 | From second 100 |
| --- | --- | --- |
| None | 3 | 16 |
| A. No early packet for 1 s after a call has expired | 6 | 47 |
| A, and credit that a crowded connection does not use falls to 20 | 6 | 60 |
| A, the excess pays for no dial, and neither a failure nor silence ends the crowded state | 101 | 87 |
| That, but silence ends it for a client with fewer than 8 calls | 37 | 65 |
| That of the fourth row, but a silent cache makes its clients dial the others, and calls move only once those are connected | 14 | 56 |

Only the row in which no client dials serves the flood, and it leaves a call to a paused cache waiting for 2 s or more, as before. Even there the first 2 to 4 s serve under a quarter, and with all connections errors outlast the flood by 4 s. Change A alone raised the failures of [the small machines' cold start](#small-machines) from 1,160 to 1,300, as the mean of four seeds. None was kept.

## What the slow start had hidden

`TestShapesAreServedWithoutErrorsOrExtraLoad` raises the load of 5,000 front ends tenfold in one step. It had passed because the slow cold start left each connection with a credit of 47. With the initial 128, it failed on all of 8 seeds.

| Change | Seeds that pass, of 8 | Failures in the first 2 s |
| --- | --- | --- |
| Before this work | 8 | 3 to 52 |
| The faster start | 0 | 54 to 449 |
| An initial credit of 64, or an interval that rises two or three times as fast | 1 or 2 | 4 to 190 |
| A higher floor for a flow's limit, or for the requests of one packet | 0 or 1 | No gain |
| A call that would expire leaves before the send interval ends, wherever it is in the queue. **Kept.** | 0 | Later failures fell by four fifths. |
| That, packets spaced by the lateness of replies, and a credit of 48 after a slow handshake | 6 | 5 to 138 |
| No spacing. The cache subtracts the wait of its checks from that at its stores. **Kept,** with the credit of 48. | 7 | None |

The cause was in the cache. Its calls to the stores waited behind its clients' packets, so it lowered its own credit and shed. The spacing was in the commit "Serve a client after one handshake", and also made clients bypass a busy proxy. The eighth seed had no failure, but more than 6% of backlog. A later build passes all eight, with up to 5.3%, though no change aimed at it.

Two other tests are close to their limits, and their results scatter with any change. A slow cache's first period moves 0.12 to 0.15 of the keys against a limit of 0.16, and a threshold of 50 ms for a crowded cache raised that to 0.17. Behind proxies, the caches get 1.04 to 1.09 attempts per call against 1.10.
