# Import

## The problem

A bulk load by puts reached 165,000 keys per second per cell, could not keep `modified_at`, and left
the loader to deal with retries and crashes. The first import sent segments of 220 KiB through a cache and the Raft
log into the memtables. It reached 210,000 to 278,000: `protojson` and a sort through channels cost the command 20 µs per line, and
each replica logged, inserted, flushed and merged every record. The target is 500,000.

## The design

The importer encodes pages once and sends them to every replica, which writes them to table files. One entry then installs
the files. Each decision had an alternative:

| Question | Choice | Rejected |
| --- | --- | --- |
| Who sends the three copies? | The importer. The simulation runs that same code, as a coroutine. | A cache or the leader: one node's loop would encrypt three times the input, beside its requests. The price is that the importer must reach the stores. |
| A replica lacks the files. | It appends and acknowledges the entry, stops applying, passes on its leadership and asks any member for a snapshot. | It refuses the entry. Raft's own rules would then suffice, but if one of two staging replicas died, the entry could never commit, and the range would stop. |
| When are staged files deleted? | Once the replica has applied a later generation. After 30 s it asks the leader for one. | After a timeout alone, which can delete the last copies of a committed entry. |
| Which versions? | They are in the pages, 2^22 above the range's counter. The entry is refused if the counter has passed them. | Reserving them first: a key that is put and deleted during the upload would get a lower version afterwards. |
| What does a retry send? | It reads the source again, so a stream holds 9 MiB whatever the size of an upload. | Keeping the upload in memory, which would limit files to a few MiB. |
| Small buckets between existing ones | Through the log, unless 8 MiB of records fit before the next existing key. | Files only: each gap would cost a file and a flush. |

An installation flushes the memtables first. It runs beside the four apply jobs, so other ranges do not wait for that.

## Retries without request records

Creating only missing keys makes a repetition harmless, except that a delayed attempt could create a key
again after a client has deleted it. An expiry time would trust clocks. So each request names the generation of its range.
An entry with files ends the generation itself. For records in the log, the importer ends it before it first uses a range,
and after each call without an answer.

## Resuming

The command keeps no state. It reads the buckets and compares them with the sorted input, which also is
the check that they are empty. A marker in the cluster would have to follow splits and merges, and could not tell whether
somebody else has written meanwhile. One call to a leader covers thousands of buckets, where a LIST covered one.

The boundaries of the streams come from records that are sampled by their key's hash. So a repeated run finds its ranges in place.
A range that already has objects is split but never moved.

## Measurements

One cell with TLS, the command and one disk shared 12 cores. The input was 5 million lines of 330 bytes in random order, in 1,000 buckets.
The three versions ran alternately.

| Version | Seconds | Keys per second, worst to best | CPU of the command, s | CPU of the servers, s |
| --- | --- | --- | --- | --- |
| Through the log | 23.7, 23.6, 23.0 | 211,000 to 218,000 | 100 to 113 | 69 to 86 |
| Files, `jsontext`, parallel sort | 7.7, 5.8, 6.6 | 653,000 to 868,000 | 30 to 35 | 10 to 26 |
| And key prefixes in the sort, buffers allocated once | 5.2, 6.6, 5.5 | 756,000 to 960,000 | 26 to 29 | 16 to 23 |

The steps do not overlap, so each shows its own gain, in millions of keys per second:

| Step | Through the log | Now |
| --- | --- | --- |
| Parse and sort | 0.41 to 0.52 | 3.2 to 3.4 |
| Check | 3.2 to 3.4 | 15 to 18 |
| Load | 0.43 to 0.51 | 1.1 to 1.5 |

The goal of a million is missed. The load writes 410 to 590 MB/s, and `dd` wrote 2,000 to the same disk. In a profile, the largest cost
was the kernel's first touch of memory, a quarter of all CPU, and the stores spent most of their import work where a written page enters their empty
page cache. With `--memory 384MiB`, whose cache is soon full, the load reached 1.47 million per second on 6 cores that also served 50,000 requests per second.
The command needs up to 1 GB of memory on 12 cores, against 0.36 GB before.

These inputs were not used for tuning. They ran once each, one after another, into one cluster:

| Input | Objects | Seconds | Per second |
| --- | --- | --- | --- |
| File paths of a Linux machine | 1,000 | 0.03 | |
| The same, 239,000 paths in each of 5 buckets | 1,000,000 | 1.16 | 860,000 |
| Keys of 1 KiB | 200,000 | 1.23 | 163,000, or 196 MB |
| 8 KiB of metadata in 16 entries | 40,000 | 1.75 | 23,000, or 191 MB |
| One object per bucket; this added 11 files per store | 1,000,000 | 0.98 | 1,020,000 |
| One object per bucket, each between two of those; through the log | 1,000,000 | 1.97 | 510,000 |
| The paths again, all present | 1,000,000 | 0.97 | 1,030,000 |

## The cost to other traffic

Under 50,000 requests per second on 6 cores, an import caused no error and no election. It raised the p99 of gets from about 5 ms to 8 to 11 ms,
and that of writes from 11 ms to 30 to 45 ms. While large page caches were still empty, gets reached 47 to 78 ms and writes 84 to 128 ms.
`--max-rate 250000` lowered the latter case to about 16 and 28 ms, apart from the seconds of the first splits.

## Open

- An upload waits up to 15 s for a follower that stops answering, and that follower then needs a snapshot of the whole range.
- A range that is being moved takes no import, so a move that outlasts `--timeout` ends the command.
