# Snapshots to a hung disk stopped a range with two healthy stores

**Found by** an independent model-run test of the core, by reading the code.

**How it showed.** Two stores missed writes in turn, so both needed snapshots, of different ranges. The disk of the first hung while it received them.
A range that needed its snapshot on the second then accepted no write for 58 and 59 s, on real processes. If the first store was killed instead, there was no outage.

**Cause.** A store sends four snapshots at a time, in the order of arrival. A store with a hung disk still answers pings, so its transfers held all slots until their
timeout of one minute. Four large ranges could hold them for longer.

**Fix.** A fifth slot is only for a transfer without which its range has no quorum of live voters. Such a transfer also fits into a full queue. If it stops being needed, because another voter
returns or its own receiver fails, it is aborted once another range needs the slot. The same runs then took 1.1, 0.9 and 0.8 s.

| Option | Verdict |
| --- | --- |
| Abort every transfer to a store that is not live | A store with a slow disk is often not live for a moment, and might never receive a large range. Not built. |
| Put needed transfers first in all slots | Frees no slot. The refused children of a split could also starve their parent. Not built. |
| The fifth slot without the abort | Built first, and failed the test. While the second store was down, a transfer to the first was needed, took the slot, and hung in it. |

**Cost.** One more view of the state and its chunks in memory while a range lacks a quorum. An aborted transfer starts again from its beginning. While the other slots are held,
ranges without a quorum get their snapshots one at a time.

**Tests.** `TestSnapshotForAQuorumDoesNotWaitForOtherTransfers` and `snapshot.TestQuorumSlotIsReassignedInEveryPhaseOfATransfer`.
