# What a store deletes, and on what evidence

Each place was checked by reading, against a replay, a new controller and outdated reports. Paths are under `internal/store`.

| Place | Action | Evidence | During a replay | New controller, outdated reports |
| --- | --- | --- | --- | --- |
| `replica/applied.go` | Destroys a replica. | It has applied its own removal. | Repeats what the log says. | Not involved. |
| `replica/removal.go`, `removal.go` | Destroys a replica. | A later committed descriptor that excludes it. The replica first applies [a split that it may hold alone](bug-split-last-copy.md), no merge needs it, and it has not diverged. | Waits. | The store checks the descriptor itself. An old one proves less, never more. |
| `peers.go` | Destroys a replica. | A Raft message for a later replica of the range on this store, unless the log has a split that may be committed. | Waits. | Not involved. |
| `install.go` | Replaces replicas by a snapshot. | A later position of the same replica, or else as for a removal. | Replaces only the same replica, and only if that is idle. | Not involved. |
| `outdatedkeys.go` | Deletes the keys of replicas, and keeps their votes and logs. | A snapshot that could replace them and does not fit the disk, at a position that a majority of other voters report as applied. | Waits. | Not involved. |
| `applied.go` | Drops an absorbed replica, and keeps its keys. | The committed merge. | Waits for the right replica, or takes a snapshot. | Not involved. |
| `replay.go`, `checkpoint.go` | Drops logs without a replica, and old segments. | Every replica has replayed, and the state is flushed. | Waits. | Not involved. |
| `staging/receiver.go` | Deletes staged files. | The replica has applied a later generation, or the store has none. | Waits. | Not involved. |
| `repair.go` | Clears a damaged span. | No replica or snapshot has its keys. | Waits. | Not involved. |
| `recover.go` | Replaces a range. | An operator's `recover`. | The replica must be idle. | The controller's plan decides. |
| `evidence.go` | Quarantines the store. | Another node has a durable position that the log lacks. | Reads only the log, which is complete at boot. | Not involved. |
| `replica/message.go` | Quarantines the store. | A leader has its acknowledgement of an entry that the log lacks. | As above. | Not involved. |
| `datadir/open.go`, `shutdown.go`, `checkpoint.go` | Quarantines the store. | The log, the manifest or the store's own records are damaged, or other work that cannot be repeated meets damage. | Damage to a range's keys [costs only that replica](bug-damage-during-replay.md). | Not involved. |
| `heartbeat.go` | Quarantines a damaged store. | The controller has committed a grant, while all ranges are replicated. | Not requested. | The grant ends the full replication, so a second store waits. |
| `heartbeat.go` | Quarantines a retired store. | The controller has seen all its replicas and needs none. None has diverged. | Ignored. | Rests on the controller's confirmed coverage. |
| `heartbeat.go` | Deletes quarantined data. | The controller reports full replication, in a response after the first. | Waits. | Rests on the controller's coverage. |

A blocked merge, and damage that a repair could not start on, quarantine a store only if they precede a split whose
child has a log (`applied.go`).

One suspicion remains, from reading. The notice of a destroyed outgoing voter counts as its acknowledgement before the
tombstone is flushed. After a crash the replica returns, and the leader's heartbeat could look like a forgotten
acknowledgement. The simulation now fails if that happens, and has not shown it.
