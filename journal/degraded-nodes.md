# Nodes that are degraded and not dead

Each fault below cost availability while every failure detector saw a healthy node. Each fix has a scenario
in `test/scenarios` that failed before it. Figures from simulation are virtual time.

## A leader with a wrong clock or a slow network

On [real machines](faults-on-machines.md), a store whose clock was an hour ahead refused every write to its
ranges, and one with 200 to 300 ms of delay kept its leaderships.

| Option | Result |
| --- | --- |
| Hand off after refusing writes as outside the window | Not built. One client with a wrong clock would move leaders for ever. |
| Shorten the failure timeout | Not built. It would cause elections under load. |
| Let the controller decide | Not built. It may run on the degraded store. |
| Each store compares itself with its peers | Chosen. |

A heartbeat carries the sender's wall clock and the lag of the last one that it received. The sum of the two
lags is the round trip, and half their difference is the clock offset, so no message is added. A store that
is over 100 ms or 10 s away from a majority for 1.5 s transfers its ranges to peers that are not.

- Degradation is not part of `canLead`. With all stores slow, no drain or joint configuration could then end.
- It is a count of heartbeat intervals and no moving average, which one long pause would push over the limit.
- A store hands off only while it is an outlier *now*. Otherwise, after a stall of all stores, the first to
  recover would receive every range.

In 36 s of `overload.json` on 4 cores, 20 s of them at 270,000 arrivals/s, no store handed anything off.

Not covered: loss without delay that leaves most heartbeats on time, and two of three clocks that are wrong
in the same way, where the right one yields. A degraded store can still win an election. It hands that
range off within 3.6 s.

## A cache that is cut off from the stores

The client already retried on the next cache. But a write that waits for a leader stayed in the cache until
its deadline, so there was no time for a retry. Now a request that is 100 ms old and between two attempts
fails with `is_cut_off` if no majority of its range responds.

That error alone cannot blame the cache: a range without a majority causes it everywhere, and moving keys
between caches would then cost hits for nothing. So the client avoids a cache, for 5 s, only after the same
operation has succeeded on another. In the scenario, 1 of 20 writes goes to the cut-off cache, and none fails.

## A frozen range without a controller

The controller only relays two requests, and their receivers check every precondition, because they may
arrive late or twice. So after 2 s the frozen range's leader sends the same requests, from what its local
left replica shows. There is no new state transition. If the left range has meanwhile left that store, the
range still waits for the controller.

## Fall-through after one witness restart

A restarted witness has a floor above all older entries, so each needs the bounds of both other witnesses.
The cache did ask the third, and the first guess, that it did not, was wrong. But it gave up on a witness
that had been silent for two hedge delays, which is 4 ms, and fetched instead. A 20 ms pause of one witness
reproduces that in simulation: 10 of 100 reads reached a store, and none does with a limit of 50 ms.

On real processes, at 500,000 uniform reads/s of 500,000 cached keys, with the witness down for 2 s, these
reads missed in the two seconds after its return. Any other two seconds have about 6.

| Build | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 270 | 21 | 5 |
| After | 5 | 2 | 6 |

The effect needs a witness that is descheduled, so a quiet machine hides it. The cost: when a witness really
stops, a read on which the other two disagree waits up to 50 ms, once.

## Attempts within a second

The benchmark now reports the longest attempt. Its first figure was a miss: 1,409 ms with a witness, a cache
and then all witnesses restarted at 520,000 arrivals/s. A cache's limit of 1 s exempts requests that wait
for a leader, and lowering it would fail HTTP callers in an ordinary failover. So the Go client gives each
attempt a deadline of 900 ms, and retries at once after that. The same run then gave 923 ms. It shed 11,425
requests against 6,831, in one run each.
