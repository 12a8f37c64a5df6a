# Failure domains as constraints

## Problem

An independent model-run test cut off one of three zones of a six-machine cell for 50 s. All 10 ranges then had two of
three voters in one of the other zones, and `status` called them healthy. The planner chose the live store with the
fewest shared domains, so the meaning of "well spread" changed with every outage. `recover` ignored domains altogether.

## Decision

A range with `n` members needs `n/2 + 1`, so one domain may have at most the rest. A machine may have one. The limits
are the strictest that the cell's nodes can meet, *whether they are up or not*. One function, `listCandidates`, applies
them to repair, drain, migration, recovery and the witnesses of system ranges. Balancing and merging never add a conflict.

| Question | Choice | Reason |
| --- | --- | --- |
| Take the limits from a setting? | No, from the members. | A default that is right for one machine is wrong for three zones, and a forgotten setting would bring the fault back. |
| A witness loses its ID after 15 s. Does its zone still count? | Yes, through the departed members, until it is drained or its zone has no store. | Otherwise the limit for witnesses ended 15 s into each outage. The mutant `revoked-witness-leaves-its-zone` shows that. |
| A store gives up its ID to rebuild a damaged disk. | It counts for ten dead timeouts, in the controller's memory. | It returns within seconds. A persistent mark would change a stored record, for a violation that the next plan corrects. |
| May a range that already violates a limit be repaired? | Yes, if the new member violates no more than the old. | Three voters in two zones are better than two. |
| Does a draining node count? | Yes, and `drain` refuses the last node of a needed domain. | Otherwise the replacement of a machine gives another zone the majority, if the operator drains before adding. |
| Should `init` refuse founders that share a domain? | No. | It knows only the founders, and three of them on one machine may be the whole cell. The controller moves the three empty ranges as soon as other stores join. |
| Report a cell's only machine or zone? | No. | Every development cluster and every cluster without `--zone` would have a permanent alert. Two machines or two zones are reported. |

## How long repair waits for a zone

With the default dead timeout, a zone's outage of 30 s began to copy all of the zone's data. With three zones the limits
now forbid that. With more, repair waits ten dead timeouts if all stores of a zone are down. The end of an outage is as
costly: machines boot at different speeds, and the first to return would receive the replicas of all others. So they
get one more dead timeout. A zone on one machine gets neither delay, because its failure cannot be told from a store's.

The 5 s after which a silent voter counts as absent were a sixth of `--dead-timeout`. Raising that flag to avoid the
copies therefore widened a window of the guarantees to 100 s. The window is now at most 5 s.

## Cost

While one of three zones is down, nothing restores the third replica. A further lost disk then leaves one copy. The old
repair protected against that, but only by copying a third of all data in each outage, and by making the next zone's
loss fatal. An operator who knows that the zone is gone removes its stores, and repair starts.

## Result

The test above now finds no range with a zone's majority. When a second zone is cut off as the first returns, every range
has a majority of its voters. With recovery on evidence, the returned voters were still recorded as absent, so all 8
ranges waited for an operator in 2 of 2 trials. That wait is a matter of the quorums, not of placement. With
[position holders](../docs/position-holders.md), 7 of 7 trials on six machines resumed by themselves, after about 15 s. An earlier
build with holders, 9359d9c8, had needed an operator in 2 of 3 trials, for a cause that was not examined.

`TestNoPlanViolatesTheLimits` runs 900 plans under random outages and drains for each of 3, 5 and 6 voters.
`TestOutageOfAZoneGivesNoOtherAMajority` and its neighbours run the controller in the simulation.
