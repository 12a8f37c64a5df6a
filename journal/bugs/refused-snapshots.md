# Refused snapshots delayed all others

**Found by** an independent model-run test of the core, as a lead.

**How it showed.** A store that had missed 1,000 or more splits received no new range for 13 to 20 s. With 200 splits, a scenario waited 10 s.

**Cause.** A store refuses the children of a split until it has the snapshot of their parent. Each refused transfer kept one of the sender's
four slots for its retry delay of 200 ms, and the parent, like any repair, waited in the same queue.

**Fix.** A failed transfer frees its slot at once, and only its own repetition waits.

**Cost.** A sender makes more offers while they are refused, still at most four at a time and one per range in 200 ms.

**Test.** `TestRefusedSnapshotsDelayNoOthers`.
