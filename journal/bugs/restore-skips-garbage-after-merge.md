# A restore skipped garbage records after a merge

An independent model-run test of the backup fixes found it. If the ranges of two streams merged during a restore, the command exited with 0 and restored 20 of 40 garbage records.

The cause came with the import history. The first garbage records of a stream had a start key that was still an object key. The store raised it to the start of the garbage span of the range, so the history marked the garbage of the other stream as loaded.

A stream now sends no start key when it passes from objects to garbage. The history may hold one more span per stream. `TestLoadedSpanDoesNotExtendFromObjectsIntoGarbage` shows the bug.

**Cost.** Only that span of the history.
