# Damage to one file

## Problem

A store that lost its `state` directory, the empty `marker.manifest` file or one bit of its
manifest came back under its old ID with empty or older replicas. Its log was current, so the peers'
marks confirmed it, and it elected a replica that lacked an acknowledged write. Pebble reads a damaged
manifest as a shorter one, and a directory without a marker as a new database. A missing SST or a
corrupt `IDENTITY` was a plain error at every start.

The only check compared each range's applied position with the start of its log. It could not see a
range that was missing, and founding ranges were then created again from `IDENTITY`.

## Options

| Option | Outcome |
| --- | --- |
| Require a replica or a tombstone for every group in the log | The children of an unflushed split have neither. A snapshot at the initial position looks the same. Rejected on paper. |
| After each flush, write a flush count to the log | It needs one more log write before old segments are released, and does not notice a lost segment. Rejected on paper. |
| Flush the memtables after each snapshot, to have one counter | It undoes the work that lets a snapshot install without a flush. Rejected on paper. |
| The state names a checkpoint, and the log counts the changes that bypass it | Chosen. |

A segment's salt is already a random ID. The state stores it with the checkpoint's flush, and the
boot requires that segment. This one rule finds an older state, a lost first or last segment, and the
log or state of another store. Destroyed replicas, tombstones and founding ranges need no rule of their
own: a state that passes can replay everything that it lacks.

Snapshots and `zephyr recover` change the state without a log entry, so they increment a generation,
which the next log batch records. One counter for both purposes would be wrong, because an ingestion
can become durable before an earlier flush. Each generation is its own key: one key would add a
level 0 sublevel with every snapshot.

Another engine has to store these two records, and write the generation atomically with an install.

## Findings

- Opening Pebble deletes the SSTs that its manifest does not list, which would empty the directory
  that is about to be quarantined. The boot therefore checks a read-only instance first.
- Pebble marks few of its open errors as corruption. So every error without an `errno`, or with
  `ENOENT`, counts as damage. `EIO` does not: a volume that detaches from three stores at once must not
  cost their IDs. A store with an unreadable sector at boot exits until its disk is replaced.
- An old `IDENTITY` can name an incarnation without an ID whose directory is gone. The controller
  would give it its former ID, or take it for a founder that waits for `zephyr init`. So an
  incarnation without a directory is drawn again, and quarantined directories are renamed.
- After a failed `fdatasync`, Linux marks the pages clean, so the sync at the next boot wrote nothing.
  Only the last frame can be affected, because each is synced before the next is written. Recovery
  writes it again from the bytes that it has verified. `O_DIRECT` reads would find the loss too, but
  not every file system has them.
