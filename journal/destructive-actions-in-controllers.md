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
| Retire a silent store (`membership.tick`) | Ten dead timeouts, or one if it drains or a working store has its name, confirmed coverage, and no range that names it. It deletes nothing. | A replaying store confirms nothing. | Coverage starts empty. A deposed one cannot commit. | No quorum confirms them. |
| Retire the holder of an address (`claimAddress`) | The newcomer answers there with its incarnation. It deletes nothing. | Independent of reports. | The probe is repeated. | Independent of reports. |
| Tell a retired store to quarantine its data (`mustReadmit`) | Confirmed coverage, no range that names it, and only obsolete replicas in its whole report. Otherwise it is readmitted. | The store ignores the answer. | A new one readmits. A deposed one still needs a newer descriptor for each replica. | It is readmitted. |
| Tell a founder without an ID to start over (`refuseFounder`) | The ID has been used. The directory has no data. | There is no log. | The fact is in the membership. | The store ignores the answer if it has an ID by then. |
| Let a damaged store give up its ID | Full replication by current reports, and the commit of its retirement. | The store does not ask. | The commit fences it. | Every voter must agree. |
| Delete quarantined data | Full replication in a membership that has the store's new ID. If the store's disk is full or lacks the space for a repair, a leader and a working majority in every range. | The store waits, and another's replay ends the full replication. | A controller that knows the new ID has retired the old one. | Every voter must agree. |
| Remove a replica (`cleaner`) | It is obsolete, which the store checks again. One that a recovery has superseded stays until [newer ranges have all its keys](bugs/recover-of-half-a-merge.md), and until [the new range has a majority](bugs/recover-uses-damaged-survivor.md). | The store decides when: see its own rules. | The evidence is in the request. | An old descriptor proves nothing. |
| Commit or abort a merge, finish a move | The range's leader checks the generation and the confirmations. | A store confirms only what it has applied. | The evidence is in the request. | The generation differs. |
| `drain` or `status` says "drained" for a running store | Its current report has no replica and no transfer, it refuses learners, coverage is confirmed, no descriptor names its address, no running replica names its ID, and [the targets of its ranges' migrations have confirmed them](bugs/drain-ends-before-migration.md). | It is suspect, so the drain waits. | It has to confirm again, and ignores an older membership. | They can only delay it. |
| The same for a store that is down | It had confirmed to this controller, or it is dead and coverage is confirmed without it. | As for a retirement. | It waits for the dead timeout. | As for a retirement. |
| The same for a store that is retired | It was draining, coverage is confirmed, and no descriptor names its ID or address. | As for a retirement. | It is "removed" until coverage is confirmed. | As for a retirement. |
| The same for a witness, whose directory holds how far the stores have synced | Complete coverage, and no user or system range that has it. | Independent of the stores' logs. | Coverage starts empty. Without a controller no node is "drained". | A range that only an outdated replica reports may still have it. That is a lost witness, which costs availability. |
| `drain --cell` says that the nodes may stop | Every store works, refuses migrations and has only the system range, the directory gives the cell no key, the targets have confirmed all migrations, and the root has recorded the removal. | The store is suspect. | The report to the root follows the commit. | They can only delay it. |
| `remove` | The operator's word, and no sign of life. Stores stop waiting for the ID, and a witness counts as exited once its lease has ended. It deletes nothing, and a returning store is treated like any retired one. A repetition [matches only the old ID](bugs/repeated-remove-informs-no-store.md). | The store answers, so it is refused. | Independent of reports. | Independent of reports. |
| `remove --cell` | The operator's word, and no store that answers. It deletes nothing, and lets `recover` go on without that cell [after its leases](bugs/recover-leaves-foreign-witnesses.md). | The store answers, so it is refused. | The declaration is committed, and the wait starts again. | Independent of reports. |
| `status` shows no under-replicated range, so any one disk may be lost | Every voter of every known range works and has applied the same voters. Incomplete coverage is shown. | The store is suspect. | Coverage starts empty. A deposed one suspects its stores after 3 s. | Every voter must agree. |
| `verify` names a replica that differs, whose directory the manual then replaces | Checksums at one log position. The manual requires a majority that agrees, and keeps the directory. | The replica has no checksum, which is an error and no difference. | The range's leader compares them. | Independent of reports. |
| `recover` deletes the later keys of a frozen survivor | A quorum of each newer range for those keys has a current report, and the operator has confirmed the boundary. | A replaying store confirms nothing. | The boundary is in the committed plan. | No quorum confirms them. |
| `recover` | The operator's confirmation of one replica and position, [a replica that has read all its data](bugs/recover-uses-damaged-survivor.md), no majority, no suspect store, no newer overlapping descriptor in this cell or in the target of a migration, [stopped stores](bugs/recover-beside-running-majority.md), and [a fence](bugs/recover-is-not-fenced.md). | The store is suspect, so it waits. | The plan is committed, and the next controller finishes it. | Whatever only the dead stores know is given up, splits included. |

Revoking a witness and expiring a cache's registration delete no data. `leases.go` and `fencing.go` have their rules.

This review found two gaps of `drain`. [One is closed, and the other does no harm](bugs/drain-ends-early-or-late.md).

A second check went through every call that retires a node, every answer that makes a store give up data, and every output of "drained". It added six rows, and found that [a name could select another cell's node](bugs/drain-of-another-cells-node.md), whose evidence says nothing of the disk that the operator means.

A third check compared the rows with the code after the last fixes of drains. It found no further action, and added the confirmation of migrations to two rows.
