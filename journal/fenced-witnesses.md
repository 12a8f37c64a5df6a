# A fenced witness counts as an acknowledgement

## The problem

One zone was cut off for 60 s, and then another. On six machines with a cache in each store's process, writes to some ranges stopped for 14 s in one
trial of three, and until an operator acted in the other two.

The first zone's witnesses had been revoked, and no zone could replace them. With one witness revoked, the gate needs both others, and one of those was
now cut off together with caches. Its revocation waits 12 s for the leases. The zone's second witness was never revoked at all, because a silent cache may
have only one revoked witness that could still answer it.

## Options

| Design | Verdict |
| --- | --- |
| A revoked witness always counts. | A suspended witness and cache with stopped clocks then serve a stale read. The mutant `revocation-acknowledges` is that design. |
| Replace a revoked witness within another zone. | The loss of that zone then takes two of three. |
| A witness that has given up its ID counts. | It fixes this event, but not a second failure while the first zone is still down. |
| Every revoked witness counts, except those that a registration records as unfenced. | Chosen. The controller had that list already, and the roster now carries it. |

A barrier needs two answers. If one witness can give none that a cache uses, each barrier has both of the others, so one acknowledgement is enough. The list
only shrinks for a given witness, so an old roster errs on the strict side. A roster without the list, as from version 4, fences nobody.

## Result

The same event on real processes, in ten trials: no operator, and an outage of 1.8 s in the median and 2.5 s at most.

The simulation's barrier monitor now lets a fenced witness miss a write beside any other, if the check was sent before its revocation.
