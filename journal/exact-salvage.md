# An exact salvage

This replaces the salvage of [the backup entry](backup.md), and the fixes of the entries `bugs/salvage-*.md`.

## The problem

Salvage had grown from 392 to 2,668 lines through 18 bug entries, and wrong results were still known. It was a second state
machine. It decided conditions over intervals of versions, ordered the writes of two disks by versions and clocks, and merged them key by key. Each fix
made one more guess right, and each new operation would have needed a second implementation.

An independent model-run review then showed a wrong result from an intact disk, in 20 of 20 seeds. A partitioned leader logs an `if_absent` put and
stops. Another put wins, and the first client's retry gets `failed_precondition`. The salvage of the old leader restored the refused object, and called the span
complete. The replay had assumed that no client knows the outcome of an uncommitted entry. That is false once another leader has answered a retry.

## The decision

Each exported span is the state of its range at one committed position, computed by `Batch.Apply`. Everything else goes to a file that only an operator imports.

### Which entries are committed

| Rule | Verdict |
| --- | --- |
| Every entry in the log, as before | It restores the refused put. |
| Entries up to the commit index of the same log | Right for a whole log only. A lost frame can have replaced entries, and a later frame's commit index then covers the stale ones. So the reader forgets its positions at each lost frame. |
| Pool the entries of all disks by position, with the position before each term | Chosen. One disk's log can advance another's state, and no code has to tell which log belongs to which replica. |
| An entry that a quorum has synced in its own term | Chosen. It puts the last acknowledged writes of two disks into the backup, although neither has their commit index. |
| Elect the longest log among a majority of intact disks, as the review proposed | Rejected. With the deposed leader and an old copy of one follower, the refused put wins again. `TestSalvageOfADeposedLeaderRestoresNoRefusedPut` has that case. |
| Elect the longest log if the whole logs of all voters are there | Chosen. It is the rule by which a restarted replica waits for evidence, and it survives a minority of old disks. It is checked again after each change of the descriptor. |

The last rule also decides whether a span is current. The price is that one or two disks of three always need `restore --allow-partial`, and
that the last half second of one disk's writes needs the separate import.

### The separate file

`zephyr import` could not load it: that needs empty buckets, and has neither deletes nor conditions. Three designs were considered:

- **Replay each write through the API.** A repetition or a late import would overwrite what clients have written since the restore.
- **Keep only the last write of each key.** A lock that was refused would replace the winner, which is the original bug behind one more command.
- **One line per key, with all its writes and the key's version in the backup.** Chosen. The import makes one write per key, on the condition
  of that version. It evaluates two conditions on one key, and leaves a key alone if a version is unknown.

The file omits what the backup provably supersedes. An entry of another range is ordered by its witness epoch, which ends at each split and merge. So
entries no longer need their range's generation and version counter, which saves 4 to 15 bytes in each.

### One exception

A damaged table of garbage records does not cost its objects. The span is exported without those records, is not current, and has `lacks_garbage`. The
alternative sends every object of the span through the separate file, which changes its version, to avoid a leak of bytes that happens either way.

## The check

[The salvage check](../test/salvage/README.md) compares results with what the stores of a simulated cluster really had.

| Input | Histories | Salvages | Parts compared | Parts unchecked | Differences |
| --- | --- | --- | --- | --- | --- |
| Random runs of this release | 2,500 | 41,640 | 96,097 | 31 | 0 |
| Disks from the simulations of `29de412`, `07d79ff` and `4aa021f`, 400 each | 1,197 | 13,498 | 54,295 | 6 | 0 |

Three of the old histories were left out, because their cluster had drained witnesses and never became healthy again. They passed once the drains were cancelled.

No run showed a wrong state. The check of dropped writes found three omissions from the separate file, all on the disks of old releases, which are fixed:

- Pebble takes a truncated manifest for an older one, so the later tables of disk format 1 were never read.
- If the newest copy lacked garbage records, those of an older copy were ignored.
- The garbage records of keys whose objects were damaged were ignored.

The oracle itself was wrong three times: about a record that a rolled-back disk had given up with its range, about a garbage record that the replay had
acknowledged, and about a term of which a fixture lacked some entries.

The first version of the check missed 12 of 26 mutants at its default size, among them the one that applies every uncommitted entry, which is the original bug. It
isolated a random store, and so seldom captured a leader with an uncommitted write. Partitioning the leader from its followers alone, and damaging tables by keyspace, caught three more.
Nine others need a coincidence such as two damaged logs, so scripts or a unit test catch them.

A trial on real processes found that a salvage without any readable state wrote a backup without a cluster ID.

The package has 1,320 lines. The review had expected about 750, but had not counted the reading of damaged files and the separate file.

## What was given up

- A disk without its range records no longer supplies a state. Its objects are unproven, and an import gives them new versions.
- An absent key on such a disk deletes nothing, and a chain of `if_version` writes after a lost entry is undecided.
- All disks must be on one machine. A second salvage to the same URL still keeps the newer state of each span.
