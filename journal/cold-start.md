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

[On 500 real machines](fleet-runs.md) with 39 cells, errors fell only from 2.9% to 0.63%. There each sender has no idle CPU, and a cell has no connection at all when its first call comes. A simulation of two such senders, up to four times slower and with dials of up to 2 s, had no error. Sending those calls through a connected cell is the next thing to try.

The first handshakes still take 9 s, since they get a quarter of the CPU once calls arrive. A caller of `Dial` waits for that.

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

The cause was in the cache. Its calls to the stores waited behind its clients' packets, so it lowered its own credit and shed. The spacing was in the commit "Serve a client after one handshake", and also made clients bypass a busy proxy. The eighth seed has no failure, but more than 6% of backlog.

Two other tests are close to their limits, and their results scatter with any change. A slow cache's first period moves 0.12 to 0.15 of the keys against a limit of 0.16, and a threshold of 50 ms for a crowded cache raised that to 0.17. Behind proxies, the caches get 1.04 to 1.09 attempts per call against 1.10.
