# What the controllers persist

## Problem
A cell has up to 25,000 ranges, and a cluster 100 cells and 1 million spans. Controllers change leaders like any range, and must then neither act on a partial view nor resend everything to everyone. The options below were compared by reasoning and arithmetic. Only the figures called measured were measured.

## Descriptors are soft state
Persisting each descriptor would put a commit on every split and would still leave the copy stale. The controller rebuilds them from the stores' reports instead.

That has one trap. A range whose three stores are all down is in no report, so a new controller sees dead stores that nothing needs. If it retired them, they would quarantine the only copies when they return. The controller therefore checks the reports against the directory, which says which keys the cell holds, and retires no dead store while a key has no range. `TestStoresOfAnUnreportedRangeKeepTheirIDs` covers it.

For the same reason an ID above the last one issued is never called retired: a deposed controller does not know its successor's members.

## Cells poll the root
| option | cost of a root failover with 100 cells and 1 million spans |
| --- | --- |
| The root pushes, with a full synchronization per connection | 100 × about 100 MB from one store |
| Cells poll with a version, and the root persists its last 8,192 changes | the changes that each cell has missed |

Polling was chosen. It costs 200 small calls a second at 100 cells, leaves the root without state per connection, and delays other cells' view of a move by up to 0.5 s, during which their requests are forwarded. The two cells of a move tell their own caches at once.

A new controller decodes the directory off the loop. Measured: 0.9 to 2.3 s for 1 million spans, in three runs on contended cores. The cell's leases last 10 s, so that is tolerable. Answering heartbeats during the load would remove the gap.

## The target decides an import
The root's summaries are up to a second old, and several sources can have the same target. If the root assigned quotas, it would have to track moves in flight. Instead the target evaluates each offer against its own current figures, reservations included. In the model with 417 cells, sources first made 37,120 offers for 3,162 imports. After offers were limited to what the target can copy at once, together with other changes to the export rule, they made 9,113 for 2,461.
