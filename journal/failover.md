# Hedges and failure detection

## Problem
A paused cache held its calls for 400 ms, and one that ran a tenth of the time failed 34,000 requests in 3 s. Writes resumed
0.9 s after a leader fell silent, and a rebuild on a small store failed 7% of the requests. The client had a separate rule for each of a
lost datagram, a silent cache, a second silent cache, a cache without stores and a cache that reported overload.

Unless a section says otherwise, real figures are single runs of `main.json` with 2 million keys at 120,000 arrivals/s, with three caches, on
8 cores of a busy machine. The faults are those of `workloads/faults`.

## Two rules for clients and caches
A call is hedged at a second node after *that* node's tail latency. If the second node answers promptly, the first is avoided for a time that
doubles with each incident. `rpc.HealthTracker` holds both rules.

| A cache is | Slowest get before, ms | After |
| --- | --- | --- |
| killed and restarted | 381 | 77 |
| paused | 410 | 158 |
| cut off | 418 | 103 |
| slowed tenfold | 3,277, and 33,861 errors | 77, no error |

In simulation each of these costs at most 36 ms. The rest is on the surviving caches, whose loops stalled for up to 58 ms in single handlers when they took over.

- **The first node's own latency is the wrong delay.** The cache used it for stores and witnesses, so a node that slowed down earned more time.
- **A hedge that merely wins proves nothing.** During an election both copies of a write wait, and either may win. So it must also be prompt.
- **A prompt hedge refunds two tokens.** Without that, the budget of a tenth of the successes cannot move a third of the calls. The first version of the
  cache had no refund and started without credit, and a fetch from a paused store then took 314 ms.
- **A shed call still returns to the same cache.** If it moved, a tenant that is shed at random everywhere would get all caches penalized. That was not built.
- Without a silence timer, every disputed read waited 50 ms for a paused third witness during 300 ms, and that second's get p99 was 50 ms. The wait now also ends on the connection's silence.

### Reported overload is gone
Caches used to report their lateness, and clients moved [a share of the keys](fleet-overload.md#a-slow-cache). In the client's model of 500 sparse clients and one cache that
can serve two thirds of its keys, a ninth of all keys must move:

| Mechanism | Failures | Attempts away from the key's first cache | Extra attempts |
| --- | --- | --- | --- |
| Reported overload | 0 | 11 to 12% | 0 |
| That and hedges | 0 | 13 to 17% | 2 to 3% |
| **Hedges alone** | 0 | 15 to 19% | 1 to 3% |

Hedges act before the report does, so it was deleted. The price is more cache misses while a cache is slow. The other model tests changed little: after a pause of all
caches 36% of the operations failed against 35%, and with stalls on all links 1.0% against 1.9%.

## Electing sooner
| Change | Effect in simulation |
| --- | --- |
| A leader with writes sends a heartbeat in every tick, and the timeout falls from 14 ticks to 6 | Writes resume after 0.31 s instead of 0.60 |
| The timeout grows with the peer's recent lateness, back up to 14 ticks | A leader that is descheduled for up to 350 ms stays. Without it, it is deposed. |
| A follower with a longer log than a candidate campaigns at once | 242 ms after a kill fall to under 50 |
| A follower that ignored a candidate campaigns when it loses the leader itself | 286 ms fall to under 50 |

Together they cut the slowest write after a pause from 934 to 352 ms. Faster heartbeats for all peers were not tried, because they are most of [an idle store's cost](idle-stores.md).
Adding the lateness to the timeout, instead of taking the larger one, gave 0.5 s: a store that wakes from idleness counts two ticks of lateness that are its own.

A kill is not noticed at once. In one run the peers saw the connections close about 150 ms after the signal, probably because the kernel first tears down the process's memory and AIO contexts.

## A store returns
**Wrong guess:** that handing leaderships back caused the slow second after a partition. A store with any apply backlog now accepts none, and scans leave a
follower sooner, but the next run on a quiet machine, at 210,000 arrivals/s, still had that second. Timing the loops showed the cause: a leader encoded 4 MiB of missed
entries for each of its ranges in one iteration, which took 40 to 55 ms, and did so again after each acknowledgement.

| Window for committed entries | Worst get / write p99 after a pause, ms | After a partition |
| --- | --- | --- |
| 4 MiB | 35 / 145 | 42 / 434 |
| 256 KiB | 4.3 / 12 | 4.2 / 13 |

The window also grows with the write rate, and all ranges together get 512 KiB per iteration. Only tests show the need for these two.

Callers return to a restarted node after a random 0.25 to 1.5 s, and a client no longer runs discovery at the first failure of its routing watch. Both are meant to
spread TLS handshakes. On the busy machine their gain was within the noise.

## Rebuilds
Each sender ran four snapshots without a pause. With one CPU per store and data beyond memory, at 30,000 arrivals/s:

| Sender | Get p99 of the worst second, ms | Failed requests |
| --- | --- | --- |
| Unthrottled, three rebuilds | 487, 274, 295 | 8,155, 4,543, 49 |
| A quarter of the CPUs, by elapsed time | 20 | 0 |

## A cache and two witnesses
With a silent cache, a revocation waits 12 s for the leases, and did so even if the witnesses returned after a second. A witness that returns now gives up its ID
and says so, which ends the wait without any clock. If they stay away, the 12 s remain: a refused connection does not prove that no suspended
copy of the process exists, and shorter leases would send all reads to the leaders in every longer outage of the controller.

After the loss of a zone on saturated machines, controllers revoked live witnesses that had been late for 400 ms. The lost witness was then among the two that every write
needed, and the lost cache made its revocation take 12 s. So the probe now pings the caches too, and lasts 1.6 s unless all answer. That adds 1.2 s when two witnesses and
a cache are really lost. It has run only in simulation. The same 10 minutes on those machines had two elections of a controller without a known fault, which the shorter timeout may have caused.

## Results on a quiet machine
One run per row. In memory is 10 million keys at 210,000 arrivals/s on 12 cores, and beyond it 20 million at 24,000 on 6 cores and 1,400 MiB. No request failed. Each cell has the slowest get
without a write in flight and the slowest write, in ms.

| Node | Killed | Paused | Cut off | Slowed |
| --- | --- | --- | --- | --- |
| Store | 56, 150 | 30, 406 | 21, 303 | 30, 246 |
| Witness | 29, 35 | 42, 20 | 49, 18 | 21, 15 |
| Cache | 56, 60 | 41, 49 | 40, 49 | 78, 83 |
| Store, beyond memory | 22, 162 | 14, 360 | 15, 307 | 11, 143 |
| Witness, beyond memory | 12, 19 | 37, 17 | 39, 18 | 12, 17 |
| Cache, beyond memory | 38, 45 | 39, 44 | 51, 52 | 51, 58 |

## Open
- A store's restart has one second with a get p99 of 13 to 15 ms, and a rebuild beyond memory keeps it at 10 to 15. The target is 10.
- A store that runs a tenth of the time keeps its leaderships, because its round trip stays under 100 ms. The write p99 is then up to 324 ms.
- A flood of 200,000 keys/s raises the other tenants' get p99 from 1.8 to 4.3 ms, and their write p99 from 5.4 to 15. Part of that is [batching](batching.md), which a light load does not pay.
  Proposal rounds of 2 ms instead of 5 gave 4.2 and 11 ms for 0.6 more cores, and were dropped.

The shortest timeout then rose from 6 ticks to 8, which adds 0.1 s to the figures above for a paused or isolated store. With 6, the busy-host scenario had an election in one of 14 seeds.
With 8 it has none in 40.
