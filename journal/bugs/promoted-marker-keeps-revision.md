# A lifecycle rule removed the latest delete marker

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** A rule scanned a noncurrent delete marker, and a user removed the version above it. The rule then removed the marker, and the deleted object was current again.

**Cause.** The rule relies on `if_revision`, and only a promoted object got a new revision. The model of the version check tracked no revisions of markers, and the unit test's model had the same gap as the code.

**Fix.** From range version 6 on, a promoted marker is stored again with a new revision.

**Cost.** One more record in such a write.

**Tests.** `TestHistoryMatchesModel`, and package versioncheck, which now tracks the revision of the latest version. `TestRangeOfVersion5KeepsTheEffectsOfItsRelease` covers old logs.
