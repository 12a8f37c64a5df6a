# The restore of a lost cell reported success while a range stayed unavailable

**Symptom.** `restore --cell` printed that all keys of the cell take reads and writes, but one range answered `unavailable` for good. No data was lost.

**Cause.** The range was in the last step of a migration out of the lost cell. The directory gave its keys to the new cell already, so they were not replaced, and its joint
configuration needed a majority of the lost stores. The check before a replacement looked only for ranges whose keys the directory gave to the lost cell.

**Fix.** It also names each range that has no quorum without that cell, and asks for `zephyr recover`.

**Found by** an independent model-run test, in 1 of 8 runs that killed a cell, most of them during six migrations.

**Test.** `TestReplacementNamesARangeThatWasLeavingTheLostCell`.
