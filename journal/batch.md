# Batch as calls of their own

## The problem

S3's DeleteObjects took 1,000 HTTP calls from any language but Go.

## Options

A native `Batch` message would need frames of megabytes on a port that allows 64 KiB, a reply that a loop assembles, and a second implementation of
retries for its parts. Its operations belong to different caches anyway: a key's hash picks the cache that holds it. It was not built.

Instead, the HTTP API submits each operation to the cache as a call of its own, and the Go client starts each as a call. Validation, admission by account, forwarding
between cells, deduplication and freshness are then the code that the simulation already checks, and operations on one range still share its
messages and log entries. The wire format does not change.

## Bounding the response

1,000 objects can have 10 MB, and gRPC clients accept 4 MiB by default. The size of a result is unknown until its operation has run.

Reserving the worst case before each start would allow about 90 operations at a time. Those of one unavailable range could hold all of that until the deadline, and fail the rest.
So all operations start at once, and a result that arrives after 3 MiB is replaced by an error. For a write that is `unavailable`, the only code that allows that
it was applied. Deletes without `return_previous` have empty responses, and always fit.

## Measurement

`zephyr dev` and a JSON client shared three CPUs of a busy machine. The figure is the CPU time of all nodes per delete of a missing key, in three alternating runs.

| Calls | CPU per delete |
| --- | --- |
| 8,000 of `Delete`, from 32 connections | 409, 425 and 433 µs |
| 50 of `Batch` with 1,000 deletes, one at a time | 21.6, 21.6 and 21.4 µs |

The single calls arrived too slowly to share many log entries, so the ratio overstates the gain on a loaded cluster.
