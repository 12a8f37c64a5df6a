# Destructive actions in the controllers and commands

Several lost ranges had one cause: a missing report counted as proof that nothing needed a store. This is the result of reading every place in the controllers and admin commands that retires a store, deletes data, or tells an operator that a disk may go.

## Kinds of evidence

| Evidence | Meaning |
| --- | --- |
| Current report | The store is live or draining, so it is not replaying, and its last heartbeat left nothing unreported. |
| Complete coverage | Every key that the directory gives the cell has a descriptor which no newer one overlaps. |
| Confirmed coverage | Also, the root's last answer completed the directory, and a quorum of each range's voters have a current report of exactly that descriptor. |
| Full replication | Coverage is complete, the directory is current, and every voter of every range works and has applied the same voters. |
| Obsolete replica | A descriptor of a higher generation omits the replica, or belongs to another range and has its start key. That stays true for ever. |

## The actions

| Action | Requires | During a replay | Under a new or deposed controller | With outdated reports |
| --- | --- | --- | --- | --- |
| Retire a silent store (`membership.tick`) | The dead timeout, confirmed coverage, and no range that names it. It deletes nothing. | A replaying store confirms nothing. | Coverage starts empty. A deposed one cannot commit. | No quorum confirms them. |
| Retire the holder of an address (`claimAddress`) | The newcomer answers there with its incarnation. It deletes nothing. | Independent of reports. | The probe is repeated. | Independent of reports. |
| Tell a retired store to quarantine its data (`mustReadmit`) | Confirmed coverage, no range that names it, and only obsolete replicas in its whole report. Otherwise it is readmitted. | The store ignores the answer. | A new one readmits. A deposed one still needs a newer descriptor for each replica. | It is readmitted. |
| Tell a founder without an ID to start over (`refuseFounder`) | The ID has been used. The directory has no data. | There is no log. | The fact is in the membership. | The store ignores the answer if it has an ID by then. |
| Let a damaged store give up its ID | Full replication by current reports, and the commit of its retirement. | The store does not ask. | The commit fences it. | Every voter must agree. |
| Delete quarantined data | Full replication in a membership that has the store's new ID. If the store's disk is full, a leader and a working majority in every range. | The store waits, and another's replay ends the full replication. | A controller that knows the new ID has retired the old one. | Every voter must agree. |
| Remove a replica (`cleaner`) | It is obsolete, which the store checks again. | The store decides when: see its own rules. | The evidence is in the request. | An old descriptor proves nothing. |
| Commit or abort a merge, finish a move | The range's leader checks the generation and the confirmations. | A store confirms only what it has applied. | The evidence is in the request. | The generation differs. |
| `drain` or `status` says "drained" for a running store | Its current report has no replica and no transfer, it refuses learners, coverage is confirmed, no descriptor names its address, and no running replica names its ID. | It is suspect, so the drain waits. | It has to confirm again, and ignores an older membership. | They can only delay it. |
| The same for a store that is down | It had confirmed to this controller, or it is dead and coverage is confirmed without it. | As for a retirement. | It waits for the dead timeout. | As for a retirement. |
| `drain --cell` says that the nodes may stop | Every store works, refuses migrations and has only the system range, the directory gives the cell no key, and the root has recorded the removal. | The store is suspect. | The report to the root follows the commit. | They can only delay it. |
| `remove` | The operator's word, and no sign of life. It deletes nothing, and a returning store is treated like any retired one. | The store answers, so it is refused. | Independent of reports. | Independent of reports. |
| `recover` | The operator's confirmation of one replica and position, no majority, no suspect store, no newer overlapping descriptor in this cell or in the target of a migration, [stopped stores](bug-recover-beside-running-majority.md), and [a fence](bug-recover-is-not-fenced.md). | The store is suspect, so it waits. | The plan is committed, and the next controller finishes it. | Whatever only the dead stores know is given up, splits included. |

Revoking a witness and expiring a cache's registration delete no data. `leases.go` and `fencing.go` have their rules.

This review found two gaps of `drain`. [One is closed, and the other does no harm](bug-drain-ends-early-or-late.md).
