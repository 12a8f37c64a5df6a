# Backups and restores of a fleet

The backup command held every part and a listing of every file: 75 million of each for 4.8 PB. The restore command also read, decoded and sent every
record, so one machine's CPUs were its limit. The rejected options below were not built. [The performance page](../docs/performance.md#backup-and-restore) has the figures.

## Segments

| Option | Verdict |
| --- | --- |
| A manifest per range, listed by one per cell | Cells interleave in key order, and ranges migrate. To find the previous parts of a span, a cell's job would search the lists of all cells. |
| A manifest per range, listed by the root | The root has 370,000 entries. |
| **A job and a manifest per 16 adjacent ranges** | Chosen. The root has 23,000 entries, a lookup is a binary search, and a segment's job is the old job with narrower bounds. |

Two segments per cell run at a time, in random order, because adjacent ones are often in one cell. They share a limit of two requests per store.
Segment files are data files of their backup, so pruning needed no new rule. A cluster of version 4 gets a flat manifest, which its release can read.

The listing of the data directory finds missing files and orphans. A request per file in its place would cost a thousand times as many requests,
and the comparison of two manifests finds no orphan. So the listing is kept, in sorted runs in a temporary file.

## Stores restore

The leader of a range runs the ordinary importer on a loop of its own, with the parts that the command names. The design in
[the earlier entry](incremental-backups.md#designed-and-not-built) had each replica read the files. That saves two copies on the network, but triples the
reads from the repository and needs a second way to stage files. A request ends after 10 s or at the end of the store's ranges, and returns the key from which to continue.

The command runs the same code itself where a store cannot: in a cluster of version 4, and with a directory that the stores do not share, which earlier releases allowed.
Any other failure in a store takes that path too, so the command reports its own error.

**A wrong guess** was that the reading limited a restore. With the stores reading, 2.5 million keys per cell took 1.2, 4.3 and 7.1 s in 1, 2 and 4 cells, and the command that
read everything took 1.5 and 3.2 s in the first two. The ranges were created one after another, each with a migration. A parallel scatter brought 4 million keys per cell to 1.7, 2.8 and 4.8 s.
Marking the ranges in parallel too, each of which waits for its cell to publish the restore's version, gave 1.4, 2.2 and 3.2 s. Those are medians, and the versions did not alternate.

Each stream still had a migration of its own. A cell now gets as many adjacent streams as it loads at a time, with one migration and then local splits. In three alternating runs with four cells on a busy host, that took 3.0, 3.3 and 3.0 s against 4.1, 4.1 and 3.8.

## Salvage

`salvage` ran as one segment. With the URL of a fleet's backups, it held all their parts and wrote them into a flat manifest, which every later command then had to load. It now follows the segments of the previous backup, and keeps eight of them in memory while it collects the unproven writes.

## What stands in the way

- The command makes a call per part, also for an unchanged one, and the list of segments still grows by one entry per 16 ranges.
- `salvage` and `backup --allow-partial` verify every file of the previous backup from one process, so that their result can be restored. At the full size that is the limit, and not their memory.
- `restore --bucket` holds the parts of its bucket.
- A restore has a fixed time for the rounds of splits and migrations, which grows with the logarithm of the cells. Only more data than 4 million keys per cell would show whether its loading is linear.
- A repeated restore verifies and reads every file again, although it loads only what is missing. It reads the state of the ranges one at a time.
- Each segment lists its ranges by asking every cell.
