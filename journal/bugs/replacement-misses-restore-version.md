# The ranges that replaced a lost cell issued lower versions

**Symptom.** A cluster was restored twice, got a second cell, and lost its first. After `restore --cell 1 --empty`, a put got version 2.8e14 on a key that had had 5.6e14.
One restore from a backup that is five hours old is enough. With a backup of the cell, the gap above its versions was half of the stated one.

**Cause.** A cell learns the version of a restore while that runs, or later from a restored range that migrates to it. A younger cell without such a range knew nothing of it, and the replacement
took the highest version of the remaining cells.

**Fix.** Each cell publishes its restore version in its record of the directory, of which every cell has a copy. The root includes that of the lost cell.

**Found by** an independent model-run test, which read the code and then repeated the sequence on real processes. It passes without the restores.

**Test.** `TestReplacementStartsAboveARestoreThatOnlyTheLostCellKnew`.
