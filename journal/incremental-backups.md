# Backups that cost what has changed

After 200 writes to 5 million keys, an incremental backup scanned every part and read the whole previous backup. The command could not
resume. Of the rejected options below, none was built.

## Finding the changes

| Option | Verdict |
| --- | --- |
| Copy the engine's files | Replicas have different files, so a failover makes a backup full. Merges rewrite several times what has changed. |
| Keep the Raft log until the next backup | A day of log on every replica, and its replay needs the state. A stopped backup would fill the disks. |
| A replicated index of changed keys | Exact, and survives moves. But every write pays for a second record. |
| Objects above the last version | Misses deletes and acknowledged garbage, and still scans. |
| A hash per stored page | Merges move page boundaries, and the index of all pages is still read. |
| **Read only the memtables and files that are newer than the previous part** | Chosen. It costs a counter per batch, and changes no disk format. |

The engine numbers its batches, and keeps the highest number of each file in memory. Every 30 s and at each export, a store records the position of each
replica with the engine's mark. A part's position is equal on all replicas, so a follower that has become the leader finds a mark too. An earlier mark only adds
records, because each has its current value.

| Event | Effect |
| --- | --- |
| Delete | A deletion in the patch file |
| Flush, or merge of delta runs | The file takes the highest number of its inputs, so older records may be written again. |
| Merge of newer records into the base | It drops deletions, so those parts are scanned. |
| Split | The part at the boundary is scanned. The others use the marks of the parent. |
| Move, snapshot, import, recovery, restart | The parts that have changed are scanned once. |

The comparison with fingerprints therefore stays, as that scan. Patch files are merged so that each has about twice the size of the next.

The price is that a patch file does not say whether a key existed. The counts of a part are those of its last scan, and `patch_record_count` bounds their error.

| 3 shared CPUs, about 200 writes between backups | Full | Incremental | Read by the stores per increment |
| --- | --- | --- | --- |
| Before, 5 million keys | 24.6 s | 11.3, 7.5 and 8.6 s | 813 to 822 MB |
| After, 5 million keys | 17.8 s | 0.20, 0.21 and 0.21 s | 2.4 MB |
| The same after a failover | | 0.21 s | 2.4 MB |
| After, 500,000 keys | 1.6 s | 0.05 s, three times | Under 0.1 MB |

Each row is one cluster, and the versions did not alternate. Ten times the data took four times as long, probably because of a call per part and a file per
changed part. The 2.4 MB are unexplained.

## Damage

Reading every reused file would cost the whole backup again. A backup takes files only from its predecessor, so a file that is no newer than the oldest backup is
in all of them, and pruning loses no better copy. A backup that is going to prune therefore verifies only the newer files. Each part is also verified completely
once a week, at a phase of its own. Until then, a backup can succeed on a damaged file, which it could not before.
That was [a regression, and is undone](bugs/backup-trusts-reused-files.md).

## Resuming

The command writes its finished parts to `progress/` every 2 s. A repetition uses them as its previous parts. Keeping them as they are would be simpler, but
the backup would lack writes that were acknowledged before the repetition began.

## One bucket

A restore of one bucket is an import, whose history already keeps it from undoing a client's write. Objects get new versions, because the old ones have been issued.
The record of a noncurrent version has its number in its key, so an import cannot renumber it. A bucket with any such record is replayed with conditional writes instead.
Importing its other keys in bulk would be faster, but the import's check would then refuse a repetition, because of the replayed objects.

The bucket's garbage queue may name the same bytes, which a collector would delete. Those entries are acknowledged before the load, so a failure leaks bytes and loses none.
The first version found them with `ListGarbage`. That withholds the entries of keys with unacknowledged changes, which would have appeared later and freed the bytes
of restored objects. The command now reads the stored records.

## Designed, and not built

*[Fleet backups](fleet-backups.md) and [lost cells](lost-cells.md) say what was built of this later.*

- **A manifest per range.** The exporting store writes the parts of a span to an index file. A request names the previous index files, so an unchanged range costs one call.
  The root lists one index per cell, and claims and revocations stay on the root. Data files go below their index's directory, so pruning lists one span at a time.
- **A job per cell.** A worker per cell holds only that cell's index entries. The controller is the wrong host, because it would have to store the S3 credentials.
  The command checks that the cells' spans tile the keys, and assigns a migrated span again.
- **Stores restore directly.** A call names a part, each replica stages its files from the repository, and the existing entry installs them. The command then sends no records.
- **A lost cell's spans.** The root must first give them to new empty ranges in a living cell, with a higher generation and a version gap as in a recovery, after the
  leases of the lost cell have expired. Keys that keep their versions can then be loaded as in a whole restore.
