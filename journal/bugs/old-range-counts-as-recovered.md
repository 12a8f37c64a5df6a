# A very old range counted as recovered, and its recovery repeated versions

A lead from reading by an independent model-run test. `CountRecoveries` divides a generation by the gap of 2^20 that a
recovery skips. Each move, split and import also raises the generation, and splits and merges inherit it. A range that
changes every few seconds therefore passes 2^20 within months.

## How it showed

In the simulation, with the gap lowered to 64: an old range absorbed a recovered one, whose versions were above 2^40. It
was then recovered from a replica that had missed the merge. The new range continued at version 2^40, and the lost one
had reached 2^40 + 5. A client's `if_version` could thus match a different value.

## Each use

| Use | With an old range | Change |
| --- | --- | --- |
| The version gaps that a recovery skips | The survivor seemed to have skipped a gap already, so one too few was added. | The new version is also at least the restore version plus one gap for each gap of the new generation. No range can be above the previous multiple by more than its writes. |
| Which merges the controller records | A neighbour just below 2^20 was not recorded. The merged range could pass the generation of a recovery from a young survivor, and outrank it. | Every merge is recorded, at the cost of a commit when it sets a new maximum. |
| A snapshot that overlaps a replica from before a recovery | It waits until the controller has removed that replica. | None: it only delays. |
| Keeping a spare survivor | Kept only for a recovery that the controller has recorded, or until another cell's range has a leader. | None. |
| A merge without a matching boundary ID | Allowed, as for a recovered range, whose freeze checks the left neighbour's descriptor. | None. |

A count of recoveries in the descriptor would be exact, but would change a stored record, and existing ranges would lack it.
An upper bound is enough. No format changes, so the fix also works before an upgrade is finalized.

## Tests

`TestRecoveryOfAnOldRangeRepeatsNoVersion` and `TestRecoveryOutranksAMergeWithAnOlderRange`, with the mutants
`old-range-has-skipped-versions` and `merge-of-an-old-range-is-forgotten`.
