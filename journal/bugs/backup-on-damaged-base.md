# An incremental backup built on damaged files

**Found by** the project's own records, and shown by an independent model-run test of backups, which also found the crash. The weak hash came from the search for [the same mistake](hash-collisions.md) elsewhere.

**Symptom.** After one flipped bit in a base file, a backup succeeded and `--keep` deleted the last good one. An `ExportPart` call with an impossible fingerprint count crashed each leader in turn.

**Cause.** An export read only the fingerprints of its base, at an offset from the request, and nothing at all for an unchanged range. Fingerprints were unkeyed XXH3 of bytes that users choose, so a crafted value could count as unchanged.

**Fix.** An export reads and verifies each file that it reuses, and writes a new one for each that fails. No offset remains. A partial backup verifies the parts that it may keep, and deletes no earlier backup while it lacks spans. Fingerprints are the first 8 bytes of SHA-256.

**Cost.** An incremental backup reads the whole previous one from the URL, and a partial one does so twice. After an upgrade, each changed range is written in full once.

**Tests.** `TestNextBackupReplacesADamagedFile`, `TestPartialBackupKeepsNoDamagedPart`, `TestBackupWithMissingSpansDeletesNoEarlierOne`, `TestExportIgnoresAnImpossibleFingerprintCount`, `TestIncrementalBackupHasAValueWithTheSameXXH3Hash`.
