# Revoking witnesses without a wait

## Problem

With two of a range's three witnesses lost, writes stopped for 27 s: 15 s of silence, and 12 s for the
witnesses' leases. The wait also trusted the witnesses' clocks. Two witnesses that were suspended with
stopped clocks, and woke cut off together with a cache, answered under their old leases, and the cache
served stale values.

## Decision

Caches hold leases too, as registrations in the system range, and a witness is revoked once every
registered cache has confirmed that it no longer asks it.
[The protocol](../docs/witness-protocol.md#losing-witnesses) has the rules.

The first design stopped there. The goal was that only three stopped clocks, of a cache and two
witnesses, can cause a stale read. Working through the cases showed two holes, and a script reproduces
each under its mutant:

| Stopped clocks | Stale read in the first design | Added rule | Mutant |
| --- | --- | --- | --- |
| One cache | Its registration expires. Two witnesses are later revoked without a wait, so their leases are still valid. The cache wakes, believes its lease, and asks them. | Checks carry the registration's ID, and witnesses refuse one that is expiring. It is removed only after every earlier witness lease has run out. | `witness-answers-ended-registration` |
| A cache and one witness | The witness is revoked, and counted as an acknowledgement. A write commits with one real acknowledgement, and the third witness misses it. The cache asks that one and the revoked one. | A revoked witness is no acknowledgement. An entry waits for two of the remaining witnesses, or for all of them if fewer remain. | `revocation-acknowledges` |

The second rule only removes commits that the old rule allowed, so the results for the protocol's model
still hold, and the model was not changed. Its price: with one witness revoked and not yet replaced, a
second that answers the controller but no replica of a range blocks that range.

## When to revoke

A new ID costs each of the witness's ranges a new epoch, and so its cached entries. These options were
judged, and only the last was built:

| Option | Why not, or why |
| --- | --- |
| Revoke after 500 ms without a heartbeat | Needs several heartbeats per second from idle witnesses. After the controller's host loses power, witnesses need 1.5 s to find the next one, so all would be revoked. |
| The controller pings all witnesses all the time | Revokes witnesses that block nothing: a single one, or all three during a restart without writes. |
| Revoke on a store's report alone | A leader with a broken network would revoke healthy witnesses, where a leadership transfer is enough. |
| **A store reports a write that has waited 250 ms, and the controller then pings for 400 ms** | Costs nothing while healthy, and needs two pieces of evidence. Both count ticks, so a host that stops as a whole revokes nobody. |

A store reports only to its own cell. If a range's leader is in another cell than its witnesses, in the
last step of a move, two lost witnesses are revoked only after 15 s of silence.

## Smaller choices

- **The cache tests its lease when it sends a batch of checks,** not on each reply. Any instant after the
  read's arrival proves that the witness was not revoked at the arrival, and this one costs one
  `clock_gettime` per iteration. For the same reason a confirmation need not wait for checks in flight.
- **The renewal is the cache's heartbeat,** and the controller pushes a request for the next one. A long
  poll would have made `rpc.Peer` ping the controller every 60 ms.
- **A new process at a cache's address does not end the old registration,** because the old process may
  be a suspended machine. So for 22 s after a cache is killed, a revocation waits for the leases.
- **Witnesses refuse by registration ID, not by a minimum roster version.** With a version, each expiry
  would race the live caches' renewals, and send some of their reads to the leaders.

## Measurements

The time from the fault to the next acknowledged put, with default settings. The real cluster is
`zephyr dev` with one HTTP client, three runs each, on 32 cores at a load average of 40 to 120. Its
figures include a sleep of 20 ms after the fault.

| Fault | Simulation | Real | Real, before |
| --- | --- | --- | --- |
| Two witnesses killed | 0.73 s | 0.65 to 0.70 s | 26.8 to 26.9 s |
| Two paused | 0.75 s | 0.69 to 0.72 s | |
| Two cut off | 0.75 s | 0.70 to 0.72 s | |
| Two wiped and restarted | 0.01 s | 0.06 to 0.09 s | |
| Two killed, and a cache | | 12.7 s | |
| One killed | | 0.02 to 0.03 s, no revocation | |
| All three killed and restarted | | 0.09 s, no revocation | |

## Cancelling a revocation

25 cells on 275 saturated machines lost a zone at 3.6 million arrivals/s. In three cells a second witness then missed its probe, returned within a second,
and rejoined under a new ID. Writes in those cells stayed blocked for 5 to 11 s more, and witness changes failed with "abandoned its move" and "busy with another change".

The entry that adds the new ID needs both witnesses that are not revoked, and one of them was in the lost zone. Its revocation waited 12 s for the leases,
because that zone also had a cache. The logs show the changes committing within 120 ms of that revocation in two of the cells, and no further failure in the third.

| Option | Result |
| --- | --- |
| Probe for 1.6 s while a cache is silent | Built first. It covers only shorter interruptions. |
| Count a released ID as an acknowledgement | Not built: rosters would need a second list, and the commit rule a third case. |
| **Cancel the revocation if the witness returns before it is finished** | Stores have not learned of it, so the commit rule is unchanged. The witness must answer a ping, or one that can only send would block writes and never be revoked. |

In the simulation, with a zone's cache and witness lost and a second witness paused or killed for 4 s, writes resumed after 13.9 s, and now do after 4.0 s. This was not run on
machines. The 12 s remain if the second witness loses its data directory, or if the controller changes during the revocation, because the reason is not persistent.

**Wrong guess:** that this caused the 3 to 7% of errors in the 22 s from the zone's loss to the end of the run. Of the run's errors, 81% were gets and 95% were `resource_exhausted`,
and about 60% of the caches' shed requests were at their own limit. Two thirds of the caches carried the equivalent of 5.4 million arrivals/s, and the whole fleet shed requests at 6 million.
So most errors look like overload. No run restored the zone or lowered the rate to confirm that.

## What the simulation had to learn

Its check that no two witnesses pass a superseded version failed at once: a revoked witness now keeps a
valid lease, and answers the prober and late checks. The check now excuses two revoked witnesses, unless
caches sent both checks after the revocation. A new check is stricter on the caches' side: none may send a
check to a revoked witness unless it has been suspended. That one finds a lease granted without a
ReadIndex round within 40 seeds.

The mutant in which a witness answers for any ID no longer fails in the simulation's default seeds. The
witness's own tests catch it.
