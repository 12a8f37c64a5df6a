# Scans and the speed of an aggregate

Billing and lifecycle rules read every object over the network. [`Scan`](../docs/scans.md) evaluates them on the stores. The goal for an aggregate was 5 million keys per
second and core. The engine meets it for small objects, and misses it for large ones and on a whole cluster.

## One cursor for Scan and ListVersions

Both merge the objects with their histories. ListVersions copied a page of objects first, because the engine's contract allowed one iterator per view. That is an allocation
per object, and an aggregate passes 16,384 per page. The engine had no such limit, so the contract now allows several, and one streaming cursor serves both calls. It compares
an object's key with the decoded owner of the next history record, and computes a position only where a page ends. In three alternating runs on a million versions,
ListVersions took 0.30 to 0.40 µs per version before and 0.37 to 0.42 after, which that machine's noise covers.

A scan without the history resumes at a key and not at a version. Otherwise an object that a promotion replaces between two pages would count twice.

## When a version became noncurrent

S3 takes the time of the next version, so nothing is stored and existing histories need no conversion. Within a page that version comes first. Across pages there were three options:

| Option | Verdict |
| --- | --- |
| Read the successor again | A lifecycle worker has usually just deleted it, and iterators do not move backward. |
| Use the latest version's time | Too late, so a version at the start of a page might never expire. |
| **Append the time to the position in the token** | Chosen. The position still sorts between the same two versions, so the cache needs no code for it. |

## Speed

These are millions of keys per second in `BenchmarkAggregate`, without the history, on a shared AMD EPYC. The first row is one run, and the others are three alternating ones.

| Version | 32 bytes of metadata | 1,000 | 8,000 |
| --- | --- | --- | --- |
| First | 3.7 | 2.0 | 0.16 |
| The field reader declared before its loop | 5.1, 5.4, 7.7 | 2.6, 2.8, 3.1 | 0.16, 0.19, 0.17 |
| Long columns are not unpacked | 5.7, 5.6, 5.5 | 2.5, 3.9, 3.3 | 0.77, 0.65, 0.64 |

The guess was that decoding pages would dominate small objects. But a quarter of the profile was in the filter's own loop: Go copies a variable of a three-clause `for` in each
iteration if its address is taken, and the reader has 64 bytes. A dozen other loops over fields have that form, and have not been timed.

With 8,000 bytes, 80% went to unpacking metadata that an aggregate does not read. An iterator can now leave the content of long fields undefined. A page does not say which
of its values are messages, and one with more than 128 fields is stored as a single text, so skipping every long column would have destroyed such a value. The reader follows
the tags that it has decoded, and skips a column only inside one field. That gains nothing measurable at 1,000 bytes, where following the tags costs about half of what it saves.

## What stands in the way

- **Large objects.** An object with 8,000 hexadecimal digits fills a 4 KiB page, so 5 million per second would be 20 GB/s from memory or the disk. Two thirds of the
  remaining profile is the copy out of the block cache. Only a second copy of the small fields, in a keyspace or column file of its own, avoids reading the rest. Every Put
  would pay for it, and a daily aggregate of the full fleet needs only 193,000 keys per second and store.
- **Small objects on a cluster,** where all servers together reach [3.3 million per CPU second](../docs/performance.md#scans). In their profile, 30% is the decoding of values, 21% the
  filter, which parses those values again, and 20% is outside the scan. Summing a page's column of sizes directly would remove the first two wherever no newer run overlaps it.
