# Design review

## Problem
The packages were written in parallel. A model that wrote none of them read the path of a Get and of a Put through the cache and the store, and most of `internal/store`. The other packages got only tool checks and a scan of their identifiers.

## Findings and changes
| Finding | Change |
| --- | --- |
| The store's `upkeep` measured disk space and compacted deleted spans. The two shared a tick and no state. | Split into `diskMonitor` and `compactor`. |
| The applier buffered pre-vote requests, which have no part in applying entries. | Moved to `preVoteBuffer`. |
| Range recovery was in `removal.go`, and the range ID allocator in `split.go`. | Each has its own file. |
| Everyday words in names: stranger, goal, stuck, hand over, owes, judge, leftovers, lapse, mute. | Renamed: unlisted sender, reconfiguration, blocked, transfer, due, classify, and so on. |
| 229 lines were wider than 140 columns. | Wrapped outside the test files. |
| Mutants quote product source but run only with `-mutants`, so an edit could break one unnoticed. | `TestMutantsApply` checks in every run that the quoted text still occurs once. It does not compile the mutant. |
| The package table in the manual had another order than the import test, and lacked six packages. | The table has the test's layers. |

## Checked and left
- **Duplicates.** A search for repeated runs of 6 lines found 135 pairs outside `gen/`. The 30 longest are schemas, import blocks, flag lists, switches and test setup, with no product logic worth sharing.
- **Dead code.** `deadcode` from the binaries reports only `Listener.Addr`, which tests use, and `ProcessGroup`, which the etcd module uses.
- **Size.** `Store` has about 30 fields, but they are mostly its components. `replica` and `leadership` have about 50 methods each, over several files, and the state of each concern is a type of its own.
- **The store's components point back to `Store`**, so few can be tested alone, and the scenarios and the simulation carry their tests. Narrow interfaces would fix that, at the price of rewriting the write path after the fault checks had run on it. This is the main remaining debt.
- **`peerSet`** carries messages, detects failures, and exchanges marks and rosters. All four ride on one heartbeat, so a split would spread one message's handling over several types.

## A changed fault test
Commit fe5242c stopped sending empty appends after a commit, and made `TestNewLeaderConfirmsNothingBeforeItsFirstCommit` wait for the heartbeat that now carries the commit index. That heartbeat is still dropped, and no assertion changed. Three mutants fail the test at the same assertion before and after the commit: witness initialization without ReadIndex, a leader's fallback read without ReadIndex, and a new leader that confirms before its first commit.

## Flaky tests
`TestDeletedBucketMergesAndFreesDiskSpace` timed out in one full run, and 4 of 10 repetitions on loaded cores stalled. The controller listed an emptied range at 4 MB, while each store of the stalled runs held under 1 MB of SSTs. After a leader change the controller holds the previous leader's size for 5 minutes, unless the new leader reports a shrink. A new leader that has already compacted the range never reports one.

The hold now lasts no longer than the longest merge delay, which is also 5 minutes by default. With the test unchanged, 20 of 20 repetitions passed. With default settings such a range still merges after 5 minutes instead of 30 s.

`TestRecoverRebuildsRangeOnlyAfterConfirmation` failed once with "still has a majority". The survivor was the range's leader, and Raft's quorum check takes up to 2.4 s, longer than the test's dead timeout of 2 s. The store now waits for that leader to step down before it evaluates the same conditions.
