# A full disk

## Problem

A store refuses puts below a reserve of free space, but another process can use up the reserve. Writing the test for that case showed two ways in which the process then exited, and again at every restart:

- Every error of a Raft log write was fatal, and a boot writes its epoch to the log.
- Pebble calls `Fatalf` when it cannot write its manifest, and it writes the manifest inside `Open`. The first guess was that `Open` would return ENOSPC and could be repeated. The test of that guess panicked.

## Options

| Option | Result |
| --- | --- |
| Sleep and retry inside the log's file writes | Not built. The simulation runs worker jobs on its only goroutine, so it could not test this. |
| Return `ErrDiskFull`, and let the store repeat the batch on a timer | Chosen. The write stays in flight, so the existing stall detection moves the leaderships away and bounds the next batch. A repeated checkpoint must reuse its segment file, or recovery finds two files with one number. |
| Also repeat a failed `fdatasync` | Rejected. The kernel may have discarded the dirty pages. It stays fatal. |
| Block Pebble's manifest writes until space returns | Chosen, because Pebble has no error path there. A store that boots on a full disk therefore blocks in `Open`, and `runNode` must not wait for it after SIGTERM. |
| Mark the store unhealthy on `Engine.IsStalled` | Removed instead. A write stall blocks the applier, which already reports that after 5 s, and short stalls under load must not cause elections. |

## Check on a real file system

One run of `zephyr dev` on a 64 MiB tmpfs that `dd` then filled, so that all three stores were full at once: no process exited, and one store that was killed and restarted waited for space. A put succeeded 0.9 s after the filler file was deleted. All 7 acknowledged puts were readable, and `zephyr verify` was clean.

## A related crash loop

A conditional write whose lookup met a corrupt block was fatal at apply, and each restart replayed it. The store now retires, as it does for damage that it finds at boot.

## A full disk during a snapshot install

`ENOSPC` in `Install` ended the process. Pebble's ingestion changes nothing unless it succeeds, so the error is safe to survive.

| Option | Result |
| --- | --- |
| Drop the snapshot, and restart the replicas that it was to replace | Not built. They are stopped by then, and no other path revives a stopped replica. |
| Repeat the install every 250 ms | Chosen, as for the log. The last table of keys is now finished with the last chunk, where an error only drops the transfer, because a table that failed to close cannot be written again. The cost: the received files keep their space while the install waits. |

A failed `fdatasync` stays fatal, with `ENOSPC` too. Writing the frame again before a second one would be right only if every file system then forgot the failure completely, which no test here can show.
