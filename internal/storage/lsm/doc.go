// Package lsm implements storage.Engine for data that is about 100 times memory.
//
// # Structure
//
// A read searches, from newest to oldest:
//
//   - up to three memtables, of which the first takes the commits;
//   - the delta: a few sorted runs with filters, which hold a small share of the data;
//   - the base: one sorted run without filters or deletions.
//
// Merges keep the delta so small that its filters fit in memory, and the base needs none because it
// is searched last. So a point read takes one page from the disk, and an index block if those do not fit.
//
// A run is a sequence of extents, and an extent is the part of an immutable file between two keys. The
// runs together are the tree. Records have no sequence numbers: their run gives their age.
//
// # Changes
//
// Every change of the tree cuts a span out of some runs and adds extents, in one manifest record:
//
//   - A flush cuts the memtable's deleted spans from all runs, and adds a run.
//   - An installation cuts its span from all runs, adds the staged files to the base, and adds a run
//     with its writes.
//   - A step of a merge cuts a span from adjacent runs, and adds one file to the oldest of them.
//
// A cut is the fence that keeps old delta from reappearing when a span is dropped and later returns.
// It takes no rewriting, and reads need no rule for it. A file is deleted when no extent refers to it
// and no reader pins it. Merges read only flushed runs, so the tree never has a part of a batch, or one
// that the caller will replay.
//
// Flushes and installations do not wait for a merge, and several steps run at once when the merges are
// behind. What the others replace during a step is cut from the step's result before that is committed.
//
// # Merges
//
// The debt of a part of the base is the delta above it, the records that this deletes, and unused
// parts of files. Samples of the base correct it where the replaced records are the large ones.
// While the total exceeds a share of the base, the parts with the highest share of
// debt are rewritten. When there are too many runs, some are merged with each other. A flood of writes
// just lets the debt grow, which makes each merge into the base more efficient.
//
// A step writes one file, so it needs little free space and frees its input at once. It passes on the
// pages that no other run touches without decoding their values, and so does an export.
//
// # Changes since a mark
//
// Each memtable and file has the sequence number of its newest batch, in memory only. So a view can list the keys
// that have changed since an earlier view without reading older files. changes.go has the exceptions.
//
// policy.go and scheduler.go decide, and merger.go and mergestep.go act. journal/merge-policy.md has the measurements,
// and FORMAT.md the files.
package lsm
