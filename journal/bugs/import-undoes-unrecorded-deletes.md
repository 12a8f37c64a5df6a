# An import undid the deletes that its history did not cover

**Found by** an independent model-run test of the backup fixes, and the project's own known issues.

**Symptoms.** A repeated import created a deleted object again if the object had existed before the first run, if clients had emptied the bucket, or if a full history had dropped the input. A running import created a key that a client had deleted ahead of it.

**Cause.** The history listed the keys that an import must *not* create, and every other absent key was created. So each gap in the history undid deletes.

**Fix.** The rule is now the reverse: an import creates a key only if the range has recorded all deletes of it since the import began. The command first opens its span in all its ranges, which is allowed only while the buckets are empty and nothing of the input has been loaded. A range records each delete in an open span, and the import skips that key. At the end the whole span counts as loaded. Wherever that knowledge is lacking, the command fails:

- The buckets hold some objects of the input, and no run has opened its span. This covers an extended input, and an import that an earlier release began.
- A finished import is repeated after its buckets were emptied.
- The range's history was full once, and has no record of the input.
- Clients have deleted more than about 1,000 keys that a range has yet to load. The range then blocks the bucket with the most of them, so a busy bucket between two imported ones costs nothing.

Only the operator can tell a reload from a retry, so `--recreate-deleted` states it, and [starts anew](recreation-undoes-later-deletes.md).

**Bugs in the first fix,** which an independent model-run test found. A repetition did not open its span again, so a range that dropped the span meanwhile knew only the old run, and did not fence the new one (`TestRepetitionDoesNotOutliveItsHistory`). And a replica that replayed an entry of the previous version computed another history than one that had applied it before the upgrade, which `verify` reported. The new rules now apply only to runs and restore markers of this version (`TestEntriesOfThePreviousFormatReplayToTheSameHistory`).

The same test stopped an import with deletes in 400 other buckets, because its span included those between its own. Opening each of its first 63 buckets separately helped only small inputs, and [a filter](import-of-many-buckets.md) has replaced that.

**Rejected.** Refusing clients' deletes in an open span would let an abandoned import block a bucket for good. Tombstones in the storage engine have no bound, but every scan, backup and gap check would have to know them.

**Limits.** A delete from before the import has opened its span is an earlier write, like one from before the command. A backup does not keep the history, so in a restored cluster an emptied bucket is like a new one.

**Cost.** Two more log entries per range and import. While an import is unfinished, a log entry that deletes a key ahead of it rewrites the range's descriptor record, of up to 256 KiB. After about 2,000 imports into one range, each new one needs the flag. Replicas of the previous release would compute another history, so the two cannot run together.

**Tests.** `TestInterruptedImportUndoesNoDelete`, `TestExtendedInputUndoesNoDelete`, `TestRepetitionAfterAFullHistoryIsRefused`, `TestImportSkipsAKeyThatWasDeletedAheadOfIt`, `TestImportFailsAfterMoreDeletesThanARangeRecords`, those of `importhistory`, and three mutants. `TestRepeatedImportKeepsTheWritesOfClients` expected an emptied bucket to be loaded again, and now needs the flag for that.
