# What a store or witness deletes, and on what evidence

Each place was checked by reading, against a replay, a new controller and outdated reports. Paths are under `internal/store`.

| Place | Action | Evidence | During a replay | New controller, outdated reports |
| --- | --- | --- | --- | --- |
| `replica/applied.go`, `replica/replica.go` | Destroys a replica. | It has applied its own removal. | Repeats what the log says. | Not involved. |
| `replica/removal.go`, `removal.go` | Destroys a replica. | A later committed descriptor that excludes it. The replica first applies [a split that it may hold alone](bugs/split-last-copy.md), no merge needs it, and it has not diverged. | Waits. | The store checks the descriptor itself. An old one proves less, never more. |
| `install.go` | Replaces replicas by a snapshot. | A later position of the same replica, or else as for a removal. | Replaces only the same replica, and only if that is idle. | Not involved. |
| `outdatedkeys.go` | Deletes the keys of replicas, and keeps their votes and logs. | A snapshot that could replace them and does not fit the disk, at a position that a majority of other voters report as applied. | Waits. | Not involved. |
| `applied.go` | Drops an absorbed replica, and keeps its keys. | The committed merge. | Waits for the right replica, or takes a snapshot. | Not involved. |
| `replay.go`, `checkpoint.go` | Drops logs without a replica, and old segments. | Every replica has replayed, and the state is flushed. | Waits. | Not involved. |
| `checkpoint.go`, `replica/applied.go` | Truncates a log in memory. | The replica has applied the entries. Their segments stay until a checkpoint. | Keeps the unapplied entries. | Not involved. |
| `raftlog/recovery.go`, `raftlog/segmentwriter.go` | Drops the last frame of the log. | It is invalid, and no frame follows. If it had been synced, that is a rollback, which [recovery](recovery-on-evidence.md) covers. | Precedes it. | Not involved. |
| `raft/node.go` | Overwrites the end of a log. | An append of the current leader. A replica stops as diverged instead if it has committed the entry. | Only an admitted replica takes appends. | Not involved. |
| `replica/replica.go` | Starts a log anew. | The applied state does not continue it, as after a snapshot. The term and the vote stay. | At boot, the log must continue the flushed state, or the store is quarantined. | Not involved. |
| `staging/receiver.go` | Deletes staged files. | The replica has applied a later generation, or the store has none. | Keeps the files of a range that it has not replayed. | Not involved. |
| `staging/receiver.go`, `snapshot/receiver.go` | Deletes the files of a transfer. | It is unfinished, or the importer gives it up without having named it in an entry. | No entry refers to them. | Not involved. |
| `apply/logtail.go` | Deletes the entries that came with a snapshot. | The transfer has ended or the store has booted. The replica acknowledges them only once they are applied and flushed. | Precedes it. | Not involved. |
| `importhistory/importhistory.go` | Drops the record of the oldest input. | The history is full. It keeps the sequence number below which records are missing. | Repeats what the log says. | Not involved. |
| `recordexpirer.go` | Drops the results of requests. | Their retry window has passed in monotonic time. The history still refuses them. | The time starts again at boot. | Not involved. |
| `upgrade/upgrade.go` | Deletes the database of the first release. | Its converted copy is synced, and has been checked against the log. | Precedes it. | Not involved. |
| `upgrade/upgrade.go` | Deletes a converted copy. | It is unfinished, and the original has not been renamed. | Precedes it. | Not involved. |
| `repair.go` | Clears a damaged span. | No replica or snapshot has its keys. | Waits. | Not involved. |
| `recover.go` | Replaces a range, and deletes its keys that newer ranges have. | An operator's `recover`, and a scan of the replica that has met no damage. | Waits. | The controller's plan decides. |
| `evidence.go` | Quarantines the store. | Another node has a durable position that the log lacks. A peer may have it [from a witness](bugs/lagging-store-verifies-peers.md). | Reads only the log, which is complete at boot. | Not involved. |
| `replica/message.go` | Quarantines the store. | A leader has its acknowledgement of an entry that the log lacks. One [in place of a destroyed voter](bugs/destroyed-voter-returns.md) does not count. | As above. | Not involved. |
| `datadir/open.go`, `shutdown.go`, `checkpoint.go` | Quarantines the store. | The log, the manifest or the store's own records are damaged, or other work that cannot be repeated meets damage. | Damage to a range's keys [costs only that replica](bugs/damage-during-replay.md). | Not involved. |
| `datadir/quarantine.go` | Quarantines a data directory. | The identity file names another one, or is missing or corrupt. | Precedes it. | Not involved. |
| `heartbeat.go` | Quarantines a damaged store. | The controller has committed a grant, while all ranges are replicated. | Not requested. | The grant ends the full replication, so a second store waits. |
| `heartbeat.go` | Quarantines a retired store. | The controller has seen all its replicas and needs none. None has diverged. | Ignored. | Rests on the controller's confirmed coverage. |
| `heartbeat.go` | Deletes quarantined data. | The controller reports full replication, in a response after the first. If the disk is full or [lacks the space for a repair](bugs/quarantine-blocks-rebuild.md), it is enough that every range has a majority. The directory is marked as [this cell's](bugs/init-deletes-quarantined-data.md), and not as [diverged](bugs/diverged-replica-deleted.md). | Waits. | Rests on the controller's coverage, in a membership that has the store's new ID. |

A blocked merge, and damage that a replay meets, cost only the replica's keys, which a snapshot replaces (`applied.go`).

The list was checked a second time against every call that resets an identity, destroys a replica or removes a file. That added
eight rows, corrected two statements, and turned its last suspicion into [a bug](bugs/destroyed-voter-returns.md). The storage engine's
own deletions follow its manifest. [The controllers](destructive-actions-in-controllers.md) have a list of their own.

A third check added five rows and the witnesses, and found that [a new cell deleted the data of an earlier one](bugs/init-deletes-quarantined-data.md).
It also found [two places that deleted a diverged replica](bugs/diverged-replica-deleted.md).

## Witnesses

A witness has no objects and no replay. What it forgets must weaken a proof, and never strengthen one. Paths are under `internal/witness`.

| Place | Action | Evidence | What stays | New controller, outdated reports |
| --- | --- | --- | --- | --- |
| `node.go` | Gives up its ID and its saved fence. | The controller says that the ID is revoked or being revoked. | The stores' durable positions on disk, and the ranges' positions in memory. No superseded range names the new ID. | A deposed controller can at most cost the ID. |
| `tagset.go`, `fence.go` | Forgets a tag. | None. It is idle, superseded or evicted, or a recovery has raised the fence. | Its highest position. Checks get no bound until a leader has initialized the tag again. | Not involved. |
| `table.go` | Forgets a key. | None. The table is full or shrinks. | Its position, as the floor of its bucket. | Not involved. |
| `positions.go` | Forgets the position of a range. | None. The table is full, or the witness restarts. | Nothing. The baseline goes with it, so the witness proves nothing about that range. | Not involved. |
| `durablepositions.go` | Replaces a store's durable position. | A later one, which the store sends only once its disk is verified. | The later position. | Not involved. |

## Outside the cluster

None of these depends on a replay or a controller.

| Place | Action | Evidence | Against an old or second actor |
| --- | --- | --- | --- |
| `internal/backup/prune.go` | Deletes old backups, and the files of failed ones. | A newer backup is committed, and no kept manifest lists the file. | It deletes nothing that is numbered above [its own backup](bugs/overlapping-backups.md). |
| `examples/s3gateway/internal/catalog/collector.go` | Deletes blobs. | The garbage queue lists the record that had the blob, and the retention has passed by both clocks. | The directory is [bound to its cluster](bugs/gateway-restored-cluster.md). |
| `examples/s3gateway/internal/catalog/intent.go` | Deletes the blob of a failed write. | No record can have referred to it. After an unknown outcome it enters the garbage queue instead, with the deletion of the intent that its write needs. | As above. |
| `examples/s3gateway/internal/catalog/adoption.go` | Deletes records without a blob, or blobs without a record, after a restore. | The operator's flag for each. A blob must still have no record after the retention. | The sweep ignores an entry of another cluster, and a later adoption cancels it. |

A fourth check, by the same search, added the last two rows, and completed those of `recover.go` and of quarantined data.
