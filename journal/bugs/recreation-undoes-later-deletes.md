# `import --recreate-deleted` undid the deletes that followed its start

**Found by** an independent model-run test of the import fixes, by reading the code.

**Symptom.** A client deleted a key while the command ran or was paused, and the command then created it. An interrupted run could be completed only with the flag, which also brought back whatever clients had deleted in between.

**Cause.** The flag states that earlier deletes may be undone. But the run opened no span, so the ranges recorded no later delete either.

**Fix.** The run opens its span like any other, in a new round, and even in a range whose history is truncated. A repetition without the flag continues that round.

**Cost.** One more log entry per range. Like any import, the run now fails if clients delete more than about 1,000 keys that one range has yet to load.

**Test.** `TestRecreationUndoesNoDeleteAfterItsStart`.
