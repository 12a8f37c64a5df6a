# Backup, restore and salvage

*Its salvage is superseded by [an exact salvage](exact-salvage.md).*

There was no backup, and with two disks of three lost nothing could be read from the third: `recover` needs the controller, whose range is on the same disks.

## What a backup copies

The first plan was to copy the engine's files. None of the rejected options was built, so their reasons are arguments and not measurements.

| Option | Verdict |
| --- | --- |
| Copy table files, and later only the new ones | The only option that does not read unchanged data. But replicas have different files, so a move or a failover makes a backup full again. Merges rewrite several times what has changed, delta runs are shared between ranges, and a view of a whole range pins memtables and files during the upload. |
| Export spans, and reuse those with the same hash | Keys are random, so any write load changes every span of a few megabytes. |
| Export the objects above the last backup's version | Misses deletions. |
| Compare with the whole previous file | Exact, but an incremental backup downloads everything, and is slower than a full one. |
| **Compare with 8-byte fingerprints of the previous file** | Chosen. It works on any replica, and the files are 7% larger. It still scans every range that has had a write. |

A delta is relative to its base and not to the previous delta. So a restore reads two files per part, retention needs no rewriting, and a delta is written again only if it has changed.

Each part has its own ReadIndex round and view, and the view is closed before the upload. That gives up a snapshot per range, which a restore across ranges would not have had anyway. In return a backup pins nothing that needs a bound, and a failure costs one part.

Garbage records live in a second span. Read after its object, a record could list a live object, and read before it, one could be lost. So a part takes both spans from one view. One hot key can have more garbage than fits in memory, which is why a bound can lie among one key's records.

The command sends the S3 credentials with each request. The alternative, each store's own environment, needs a restart of all stores for the first backup and for each rotation, and would let any admin certificate use the machines' cloud role.

## Pacing

The first version scanned at full speed, two parts per store. It was a wrong guess that short views would be gentle enough. Now the scan uses the engine's pacer, at the 20% duty cycle of a merge without a backlog.

| 20 million keys | Unpaced | Paced |
| --- | --- | --- |
| Full backup, idle cluster | 2.4 and 4.5 s | 6.5 s |
| Incremental backup, idle cluster | 1.2 s | 4.5 and 5.9 s |
| Get p99 of the median second at 150,000 arrivals/s on 8 cores, during / outside backups | 58 / 9 ms | 7.5 / 5.8, 10.4 / 8.4 and 10.3 / 10.9 ms |
| The same for writes | 98 / 18 ms | 18 / 15, 24 / 18 and 23 / 20 ms |
| Get p99 of the worst second during backups | 266 ms, with 935 errors | 18, 33 and 32 ms, without errors |

Each figure is that of the worst class. The machine had a load average of 30 to 70 from other jobs, and a run at 100,000 arrivals/s without any backup had a get p99 of 10.5 ms. So the target of 10 ms needs a quiet machine to be confirmed.

Pacing makes an incremental backup almost as slow as a full one, because both decode every record. A hash of each stored page would let it skip the untouched ones. That was not tried.

Stores with `--memory 256MiB` and 5 million keys peaked at 195 MiB before three backups, and at 206 MiB during them. The command holds the whole manifest, which has one entry per part of at most 64 MiB. That suits some hundreds of terabytes, and more would need a manifest per cell.

## Restore

Records go through the importer, which encodes the pages again. Passing pages on would save the command's CPU, but needs a second path for deltas and range boundaries.

To resume, a restore must tell its own keys from a cluster in use. It sets every version counter to a value that is special to the backup, and adds 1 at the end. Any put changes the counter too, so no other state is needed.

## One disk

Repairing the cell in place would need a system range with one voter, new node IDs without a controller, and a fence against the lost stores' return. `salvage` instead writes a backup, and a new cluster ID is the fence. The price is that a cluster of many cells is restored as a whole.

- **Entries beyond the commit index must be applied.** A follower has an acknowledged write before it knows of the commit.
- **An uncommitted split must not be.** Disks are compared by generation, so a deposed leader's split would outrank the newer disk of its successor.
- **A wrong guess:** that the state always has a descriptor. A founding store has only its log until its first flush. The simulation, which salvages all disks but one in the middle of its faults, found that in the first run.
