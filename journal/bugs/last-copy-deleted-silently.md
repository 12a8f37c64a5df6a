# The last copy of a lost write was deleted without an alert

**Found by** the project's own records. An independent model-run test of recovery showed it on real processes.

**How it showed.** A range skipped the only store with an acknowledged write, and was repaired onto a spare. That store
returned, and deleted its replica like any obsolete one.

**Cause.** A replica noticed its divergence only from a leader's append, which a removed replica never gets.

**Fix.** The skip itself now [needs proof](skip-without-proof.md), so this takes `zephyr remove` or a boot on an empty
directory, and a rollback of a second disk. A descriptor records the first position after each of its last eight skips.
A replica that has committed that index in an earlier term stops and raises the alert, whether the descriptor comes
with evidence, a snapshot or a removal. Its store ignores the retirement of its ID.

**Limits.** Positions are comparable only within one range. Nothing is noticed if the range has since been merged into
another, if no former voter of a retired store's range answers, or if the store never learned that the entry was committed.

The first two limits were [removed later](merge-hides-last-copy.md).

**Cost.** A store with such a replica stays until the operator empties it.

**Test.** `TestReplacedStoreKeepsCommittedEntriesThatItsRangeLost`.
