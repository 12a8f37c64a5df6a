# The Raft log: segments or a second Pebble instance

## Problem
Every write is appended on three stores before it is acknowledged, and is read again only after a
crash. The log's CPU per fsync and its latency are both on the write path.

## Options
`go test ./internal/raftlog -run none -bench Write -benchtime 2000x -count 3`: 8 groups per batch,
one fsync per batch, truncation every 16 MiB. The machine (32-core EPYC guest, ext4) was heavily
shared, so CPU time is more reliable than wall time. All three runs are listed.

| Batch | Engine | CPU µs per batch | Wall µs per batch |
| --- | --- | --- | --- |
| 8 KiB | segments | 166, 235, 223 | 658, 1162, 1017 |
| 8 KiB | Pebble | 570, 547, 324 | 1850, 1645, 485 |
| 64 KiB | segments | 160, 151, 197 | 367, 382, 618 |
| 64 KiB | Pebble | 628, 592, 561 | 968, 795, 696 |

The runs were not interleaved, and the load fell during the 8 KiB Pebble runs. Pebble writes each entry
to its WAL, its memtable and an SST before the truncation deletes it.

A bare loop of `pwrite` and `fdatasync` over written blocks took 148 to 164 µs of CPU at 12 KiB, so
the segments are close to the floor. `O_DIRECT` took 122 to 139 µs there, and the same as buffered
writes at 64 KiB (198 to 208 against 197 to 221). That did not justify bypassing `vfs.FS`, on which
the crash tests depend.

## Choice
Recycled append-only segments. The remaining lever is fewer, larger batches ([write-path.md](write-path.md)).

## Design notes
- Padding each frame to 4 KiB was rejected on paper: the store rolls segments by payload bytes, so
  a lightly loaded log would be up to 40 times larger than it assumes. Rewriting the last partial
  block keeps the frames dense and the writes aligned.
- The first specification let `Rebase` drop the entries below its base. That loses data if the
  store crashes between the checkpoint and the flush, so `Rebase` only takes effect when the older
  segments are gone.
- A checksum over the segment number rejects stale frames of a recycled file, but a client could
  embed a valid future frame in an object's metadata. The random salt in the file name prevents that.
