# Listings created boundaries that made backups unrestorable

**Found by** independent model-run tests of the cache and of earlier leads.

**Symptom.** Valid List calls made a range start at a key of 1,025 bytes or at invalid UTF-8. Its backups verified, and every restore failed. A salvage behind a damaged file did the same. With a forged page token, a boundary had the byte 0xff, and `ListGarbage` never got past it.

**Cause.** The split policy took the start of a scan, which may be any bytes, for a boundary. Restore passed each part's start to `Split`, which validates it. The garbage encoding maps 0xfe and 0xff to one byte, and decoded it as the lower, so the listing resumed in the same range.

**Fix.** The policy truncates each split key to a valid boundary. Restore starts a stream only at one, which rescues existing backups. The garbage encoding decodes to the higher byte, which frees clusters that have such a boundary. Splits by size take existing keys, and needed no change.

**Cost.** Two hot listings that differ only after their longest valid prefix stay in one range.

**Tests.** `TestScansAtAnyPositionsYieldValidBoundaries`, `TestStreamsStartOnlyAtValidBoundaries`, `TestGarbageListingResumesAtOrAfterAnyBoundary`. `TestBackupsOfFormatVersion1RestoreWhole` restores backups of the second release with both kinds of boundary.
