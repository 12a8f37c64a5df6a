# Version history

A front end could keep S3's versions only with three calls and a repair protocol. With 16 writers on one key that gave 257 puts per second against 8,516, and a key of
1,024 bytes had no room for a suffix. [The manual](../docs/versions.md) has the calls. This entry has the format and what was rejected.

## Where versions are

The current object stays at its key, so Get, List, the caches and a plain Put are as before. Noncurrent versions and delete markers are dependent records, newest first.
A flag marks the versions of enabled writes, and not the null version, because every existing object is a null version and must need no conversion.

Each key with a history also has a head, which was not in the first design. Without it an enabled put is one read and two writes, and three things were hard:

- A noncurrent null version can be anywhere among a million records.
- To learn whether a delete marker is the latest, a seek must start at the front of the history. After the newest versions have been removed one by one, it passes all their
  tombstones, which is quadratic.
- No limit could be enforced, and a history without one makes a range that can neither split nor move.

The head has the length, the null version and the latest marker. Its lookup joins the group that reads the entry's objects, so it adds no serial disk read. A key with
one version has no head.

A doubly linked list would have made promotion a point lookup, but the removal of a middle version would rewrite two neighbours of up to 10 KB. Promotion is a seek instead,
from just below the removed version, so that removing newest first passes no tombstone. The seek merges the engine with the batch's own writes by a linear pass over those.
It never runs on an event loop. A promoted object takes a new revision, or a condition on the revision could hold for a state that has come back.

## A source's version IDs

The first idea was to let a put choose its version number. That keeps the order for free, also if the copies arrive in any order. But the number would raise the counter of
a range that other tenants share, two clusters that replicate to each other would collide, and S3's IDs do not fit 64 bits. So `source_version` is an opaque field with an index
record, the order is that of arrival, and a repeated ID is refused with its own reason. The index key has a digest, which keeps it within the engine's limit.

`zephyr versions import` makes ordinary writes. The bulk loader adds the range's counter to each version, and would have had to rewrite the keys of the records as well.

## Listing

A view had one iterator at a time, so a page first copied up to 1,002 objects and then merged the history into them. [One cursor](scan.md) has since replaced that. An object's position is the key that it would have in
the history. A version thus keeps its position when it becomes noncurrent or is promoted between two pages, and is neither repeated nor skipped.

## Salvage

The salvage ordered a stored object among logged writes by `modified_at`. A replicator's put, an Update and a promotion all store a time that is not that of their
write, so `import-unproven` could have chosen the earlier write. Each of them now stores its revision, even if that equals the version, and such an object among logged writes
leaves its key undecided. An imported object still has no such mark, which would cost every preloaded key its bytes. It is the first state of its key unless the bucket was
emptied before, so its old time sorts it correctly, and only a future one does not.

Repeating a versioned write as a plain put would have removed the backup's version for good. A single logged write is repeated with its `versioning`, and all else is undecided.

## Checks

One model of S3's rules checks the simulation and the promise check, including backups, salvages and restored clusters. It knows versions by the ID of their write, because
a write of unknown outcome reveals no number. One seed in 1,500 had 15 such writes on a key, and the search did not end. The checker now first tries the history without the
unknown writes that no result shows, which is sound because they can be ordered last.

The Go client's core copies Put and Delete field by field, and at first dropped `versioning`. A test that counts the fields of both requests exists for that mistake.

## Cost

[The figures](../docs/performance.md#version-history) of `BenchmarkLongHistory` show that a small put costs no more with a million versions than with a thousand. A promotion past
500,000 tombstones held up its range for 25 ms. That seek cannot be bounded, because replicas have different tombstones and must get the same result.

A small versioned put took 40.2 µs of server CPU against 30.8 µs for a conditional one, or 1.31 times as much. Those are the medians of three rounds of `benchmarks/changes` on 12
server cores of a quiet AMD EPYC. With 8 KiB of metadata, one run on a busy Xeon gave 1.32. Small puts on that Xeon were worse: 1.6 twice and 2.0 once on two CPUs, and 2.0 on six.
In a profile there, the memtable and the page encoding had the largest increases, because every versioned put adds a record while the conditional ones replace theirs.
Raising `MaxCopyingWrites` from 64 to 1,024 changed nothing beyond the noise. Omitting the head's write would save one of three records, and lose the limit.

For the main job, Update, Batch and version history together were compared with their parent d2c0435d. That Xeon's speed varies too much for alternating runs, so both ran at
the same time on seven CPUs each, and changed sides after every run. The workload had 400,000 keys and 50,000 operations per second, with caches in their own processes.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Server µs per operation before | 43.99 | 42.90 | 43.59 | 43.18 | 43.79 | 42.58 |
| After | 44.41 | 43.36 | 43.70 | 43.69 | 43.98 | 43.07 |

The cost is 0.3% to 1.2%, and 0.8% on average. At saturation the fixed costs are spread over more operations, so the share may be higher there. That has not been measured.
