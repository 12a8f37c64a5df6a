# Rolling upgrades

## The problem

Each of the first three releases needed all nodes restarted at once, with no way back. The handshake required an exact version, a node raised its disk format at boot, and nodes reported no release. Worse, a mix would have corrupted data silently: see [the bug entry](bugs/unknown-fields-ignored.md). The third release cannot be changed, so everything had to work beside nodes that know nothing of upgrades.

## Learning a peer's version

Version 4 refuses any preamble with another version, and has no spare field.

| Option | Why not |
| --- | --- |
| Offer 5, and dial again with 4 after a refusal. | Every connection to an old node costs two TLS handshakes, and raises its count of failed handshakes, which has an alert. |
| A name in ALPN. | Plaintext clusters have none. |
| Only heartbeats. | A client sends none, and must know whether a cache would ignore a new condition. |

Reading the old code showed that a dialer never uses the address in the acceptor's preamble. So a new acceptor puts its version there, and a new dialer answers with four bytes in front of its first frame. They look like an oversized frame, so the decoder examines them only on the path that already handles that error. There is no further round trip or packet, and no cost per message. A finalized acceptor also puts 5 into its header, so that an old node logs the cause by itself.

## Where a range keeps its version

The first plan was a field of `RangeState` with a new kind of entry. That needed changes to the stored record, splits, merges, snapshots, `recover` and the stores' reports. As a field of the descriptor it needed none: all of those copy descriptors, and a change is already a compare-and-swap behind which nothing is proposed. Merges got one more condition. The price is one new generation per range, which ends an import's staged upload, and the importer repeats it.

## Waiting for confirmations

The review's design raised the ranges' versions only after all nodes had confirmed the new disk format. That has two faults. One dead node blocks the features. And it misses a store that is no member at that time, such as a retired one that is readmitted: it can receive new entries before its first heartbeat is answered, and then be rolled back. So each batch of Raft messages names the sender's cluster version, and the receiver persists that first. It costs two bytes per batch, one comparison, and one fsync on the loop per store and upgrade.

## The race with a rollback

A node can be rolled back between its answer and the commit. A prepare phase would close that gap, but a failure in it would leave some machines unable to roll back although nothing is finalized. Without one, the late node is refused, which costs as much as its being down and loses nothing. The check uses new connections instead of heartbeats, so the gap is at most the duration of the check plus 4 s. That also lets `upgrade status` work under a controller of version 4.

## What the tests showed

Two cells of the third release went through 14 machine restarts under checked load, with a rollback of one whole cell, and no call of either release's Go client failed. The promise check with all 17 kinds of faults made 49 rollbacks and 71 upgrades of nodes in one run, and had no finding in 258,000 operations.

Those tests cannot show a missing gate, because the old release ignores what it does not know. So the simulation compares every message and entry before a finalization with the old schemas. It does not cover local files, or the contents of byte fields such as snapshots' pages. Only the rollbacks of real processes do.

## Settings

The same polls carry the settings: root to cell every 500 ms, and cell to node with each heartbeat, at most 750 ms apart. Each receiver reports a revision and gets the whole message if that is old. Deltas would save nothing at this size. Limits per account can be another field of that message. With many thousands of them, each change would send all to every node, and they should then get a revision of their own that only caches report.

A store persists the settings in its identity file. Otherwise a store with a raised `max-range-size` would split its ranges by the default between a boot and its first heartbeat.

A store's own timers for restarts, of at most 5 s, and its wait for readiness still derive from the flag `--dead-timeout`. They are computed at boot, so a setting would have outlasted its reset there.
