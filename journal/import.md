# Import

## The problem

A bulk load by puts reached 165,000 keys per second per cell, could not keep `modified_at`, and left
the loader to deal with retries and crashes.

## Files or log entries

The first design staged files on a majority and then committed one entry. It was not built. It needs
staged files that survive a boot, a way for a replica without them to fetch a snapshot instead of
applying the entry, and a flush before each install, or a replay would evaluate earlier conditions
against the imported keys.

The import sends segments of 220 KiB through the Raft log instead, one entry each, and replicas apply
them to their memtables. Replication, repair and crash recovery need no new case. The price is that each
record is written to the log and then flushed and merged like any other. A segment skips what makes a put
expensive: the request ID, the key's announcement and the reply.

| Step, 5 million random keys of 190 bytes, one cell on 18 shared cores, Pebble engine, one run | Keys per second |
| --- | --- |
| Parse and sort | 524,000 |
| Check empty buckets | 3,600,000 |
| Check full buckets, in a repeated run | 1,450,000 |
| Load, 8 streams | 721,000 |
| All steps | 278,000 |

Parsing takes most of the command's 18 µs of CPU per line. A faster JSON decoder is the next step, and
only then files.

## Retries without request records

Creating only missing keys makes a repetition harmless, except that a delayed attempt could create a key
again after the import has ended and a client has deleted it. An expiry time would trust clocks. So each
segment names the generation of its range, and the importer raises the generation before it first uses a
range and after every error. That also ends the attempts of a crashed run.

## Resuming

The command keeps no state. It lists the buckets and compares them with the sorted input, which also is
the check that they are empty. A marker in the cluster would be faster, but would have to follow splits and
merges, and could not tell whether somebody else has written meanwhile.
