# One unreadable sector caused a crash loop or endless retries

**Found by** an independent model-run test of the storage engine and the disks. The crash loop was a known limit.

**Symptom.** With one block of a table file returning `EIO`, a conditional put of its key ended the store at every boot. If only a merge read the block, that merge failed once a second for good, while the store stayed ready.

**Cause.** `EIO` never counted as damage, because a device that is detached for a moment returns it too. The merger retried every error.

**Fix.** A read that fails three more times, each between successful reads of the first or last block of the same file, proves that the device works and the block does not. That is damage to the file's span, which the store repairs from a peer. Any other failure to access a file in a merge, except a lack of space or descriptors, ends the engine, and so the store.

`EIO` in the Raft log, in the manifest or throughout a file was [a further bug](bad-sector-at-boot.md).

**Cost.** Up to eleven more reads after an `EIO`.

**Tests.** `lsm.TestBadSectorIsDamageToTheSpanOfItsFile`, `lsm.TestMergeOfUnreadableFileEndsTheEngineWithoutDamage`.
