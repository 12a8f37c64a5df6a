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

## The storage engine and the speed changes since `c8acf4f`
A model that wrote none of them read `state`, `memtable`, `tableindex` and `dedup` whole, and the changes to the store, the cache, the client and most of the transport. It did not read the changes to placement and the split policy.

The simulation has no threads, background flushes or compactions. `TestConcurrentUseMatchesModel` has all three, with snapshots, removals and crashes. It fails within a second if a memtable is dropped before the index has its files, if level 0 is searched oldest first, if an install skips a needed flush, or if the horizon is not stored. On the product it passed 60 s with 178 crashes, 7,124 installs, 8,989 compactions and 1.4 million reads, and 60 s with the race detector, which does not see the memtables' off-heap memory.

| Finding | Change |
| --- | --- |
| The stress test's first run read no keys during an install: Pebble excises before it publishes the ingestion. Reads were already discarded by then, but an outgoing snapshot with such a view would have created an empty replica. The sender's worker would have had to stall for a whole incoming transfer. | The sender discards the view of a replica that has stopped. |
| Pebble reports the end of a compaction before it lists the new files. A refresh in between kept the deleted files open, and so their space, until the next flush. | A deleted file also schedules a refresh. |
| A received log entry of 8 KiB could keep a pooled buffer of 1 MiB, which the log's memory limit did not count. | Only replies use the pool. |
| A store among stores of `c8acf4f` computed a round trip of decades from their missing clocks, and kept handing off its ranges. | Such peers are never distant. |
| `FindSplitKey` found no key among more than 2,048 unflushed ones. | It returns the median of the first ones. |
| A scan passed every hidden key of a deleted span that followed its end. | The memtable's iterator has the end, and the cursor lost its own checks. |
| The rule that skips a flush was three fields of `Engine` and a method elsewhere. `Reader` held the engine for one method. | `installDependencies` has the rule and its reasons. The method moved. |

One flipped bit at each byte of an SST gave no wrong answer. The first long stress run hung, in the test: `MemFS.Link` takes a read lock twice, and deadlocks with `CrashClone`.

The promise check wrote objects of about 200 bytes, too few to fill a memtable or a pooled buffer. A quarter now have 8 KB. It passed 2 minutes with 164,541 operations and 25 faults. With each process start choosing `c8acf4f` or this version at random, it passed 1 minute with 81,509 operations and 13 faults.

Left as it is:
- **An outgoing snapshot pins its memtables with their flush buffers**, for up to four snapshots, and `--memory` does not count that. One buffer for all flushes would halve it, but needs a second count for the readers that use Pebble.
- **The cursor asks whether its source is Pebble**, because a nil value means a deletion from the index and a stop from Pebble.
- **`tableindex` decodes Pebble's row blocks itself.** It refuses any other format, so a Pebble upgrade can cost speed but no answer.

## Datagrams, placement and the split policy
A model that wrote none of them read the datagram path, `splitpolicy` and `controller/placement` whole. It also read `client`, `httpapi`, `admin` and `node`, a Get and a Put in the cache, and the store's reader, proposer and write queue. Of `bench`, `localcluster` and `cmd` it read a few files, and the examples got only tool checks.

The datagram path's assumptions hold in the sources of Linux and Go: a socket that sets `SO_REUSEPORT` after its bind becomes index 0 of the group, the BPF program sees the UDP payload, and a TLS peer without ALPN names negotiates none. The review found no wrong answer, reused nonce or leaked descriptor.

| Finding | Change |
| --- | --- |
| A dialer's silence timer started only when it sent a datagram. With batches too large for one and small replies, it never noticed that UDP had become blocked, and every reply was lost. | The timer starts with the first call that allows a datagram in reply. |
| After a reply that took the stream, the next probe could be a second away. | Any accepted datagram allows the next probe. |
| A closing connection sent its held replies as a datagram, after the FIN. | They take the stream. |
| The promise check ran in plaintext, and so without datagrams. | It uses TLS, and fails unless a cache sent datagrams. It passed 3 minutes with 155,002 operations and 36 faults. |
| The simulation accepted a write that applied although every attempt was shed. | That is a violation. Half of the seeds lose and reorder datagrams, and seeds 1 to 3,000 pass. |
| A live store that had not reported its disk counted as having one byte, so the planner moved its replicas away. A store reports none before its first measurement, and when `statfs` fails. | While a disk is unknown, the stores of its cell have equal shares. |
| `splitpolicy.Config` had three thresholds, of which one test set one, and also carried the cluster's usage. | The thresholds are constants, and the usage is a parameter. |
| A local cluster checked that a port was free only for TCP. | It checks UDP too. |

**The write throttle's test** is as strict as before `a8b1bff`, which changed its inputs from records to bytes and no assertion. It detected 8 of 11 mutants. It missed a throttle that never recovers, one that does not count the burst, and one without the minimum limit. Two more tests detect these.

What did not work:
- **The simulation does not detect a repeated write that is reported as shed**, in 600 seeds, even with caches that admit 4 requests. Every later attempt must be shed too. A unit test of the client detects that mutant.
- **That limit of 4 stalled 3 of 300 seeds with two cells.** One LIST exceeds it, so a page that was forwarded back to its first cache shed itself. Only seeds with one cell have the limit. In the product this takes a limit near 66, the cost of a full page.
- **The first test of reflected datagrams passed without the direction in the nonce.** Its server echoed, and an echo equals a reflection.
- **A suspected cycle** between transfer pairs, which ignore leader counts, and single transfers did not occur: 6,000 random cells with steady load all stopped.

Left as it is:
- **Repeats draw on the retry budget**, which is 5 for an idle client. If a datagram with more calls is lost, the others wait up to 900 ms. The next review changed that.
- **Datagrams have no limit per client and iteration**, unlike the stream's 32 KiB. The cache's fair limiter still applies.
- **`planner` has 58 methods**, the most of any type. They share one model of the cell for one call, and each remedy has its own file.
- **`readHandle.prefetch` assumes that a read is the start of a `get`.** For a LIST it only prefetches the wrong bytes.
- **Duplicates, dead code and switches.** The longest 70 pairs outside `gen/` are mostly schemas, constants, imports and test setup. `deadcode` reports only `ProcessGroup`. The `Disable` and `Enable` fields serve a flag or a test.

## Recycling, mappings and batching, from `0142997` on
A model that wrote none of them read the product changes whole, looking for memory that is used after it was recycled or unmapped, order within batches, and anything acknowledged before its fsync. It found no wrong answer, lost write or leak. The wall clock only chooses when a round or an fsync starts, by at most 5 ms and 1 ms; every acknowledgement still waits for its log batch.

The simulation and the promise check run at low rates, so they rarely fill a batch and never align rounds. One build therefore aligned every round, cleared every recycled buffer in the real transport, and cut many sizes to a few items or bytes: batches of lookups and insertions, inline storage, the range index, pages, and the log's read window. It passed 3,000 seeds, and the promise check with 257,380 operations and 49 faults. An ordinary build with the race detector passed the promise check with 97,369 operations and 39 faults, and all package tests.

| Finding | Change |
| --- | --- |
| Of 14 new mutants, one that unmaps a file under an open iterator passed the table index's tests. | `TestRefreshUnmapsNoFileOfAnOpenIterator`. Two other survivors change no answer, and are not kept: a LIST request is never recycled anyway, and a displaced witness table still reports a valid bound. |
| An idle client has 5 retry tokens, so the other calls of a lost datagram waited for their 900 ms timeout. | A repeat that succeeds before its first copy proves a loss, and exempts two more repeats from the budget. In simulated time, 100 lost calls end within 85 ms. |

Two other ways to repair a lost batch were rejected without being built. The transport sees a gap only when a later datagram arrives, which an idle client never gets. Adding tokens for each proven loss would also pay for retries of shed requests, just when a cache's receive buffer overflows.

**Changed tests.** Commit `4559a7f` tightened `TestBudgetBoundsRepeats` from 122 repeats to 9. Its comment was wrong: the 3 extra repeats came from the warm-up's tokens. That test lost every datagram, which is now repaired, so it applies the same bound to a slow cache. The other changed tests of the range only follow signatures and constants.

Left as it is:
- **A read from a mapping can wait for the disk on the store's loop**, once per file after an eviction.
- **A store is not ready until its SSTs are indexed**, which grows with its data: about 10 s for 20 million keys.
- **Duplicates and size.** Outside `gen/`, the range added no repeated logic but the witness's free list, which has the shape of the client's. The longest product file has 348 lines.

## The split of `Store`
An outside review counted 118 methods of `Store` in 25 files, and new calls raised that to 142 in 30. Any of them could reach any of 40 fields, so no file showed what its job depends on.

Fifteen handlers now have those methods, at most 11 each, and name the components that they call. `Store` keeps the wiring, the routing of messages, actions and ticks, and the shutdown. No statement changed but for its receiver, and the mutants' quotations were converted with the code.

The components' callbacks go to the handlers, which call the components. `Store` therefore holds the handlers by value, so that a component can take a handler's method before the handler is filled. That also keeps the two that every write passes, `witnessCoordinator` and `applyFinisher`, in one allocation.

Left as it is:
- **The handlers embed `*resources` and stay in package `store`.** They share `localReplica`, whose fields are in one allocation for the CPU cache. Packages would have to export all of them.
- **`Roster` keeps its name,** which the review would change to `WitnessMembership`. It is a message of the released schemas. Both checks of compatibility, `make breaking` and the simulation's comparison with the previous release, find messages by name, and would need an exception. The glossary defines the term.
