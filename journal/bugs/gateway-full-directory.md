# A full object directory blocked the deletions that would free it

**Found by** an independent model-run test of the gateway.

**How it showed.** A rule with `NewerNoncurrentVersions` expired nothing. With the stores at their reserve too, a DELETE without versioning answered 500.

**Cause.** Both need [an announcement](gateway-refused-intent.md), whose file needs a free block.

**Fix.** The directory has four preallocated files. After `ENOSPC`, an announcement overwrites one and renames it, and its removal renames it back.
The names of empty files cannot hold a key of 1,024 bytes.

At first a fifth announcement failed, and so did one of over 288 KiB. Now it waits for a file, and fences and removes an announcement that has held one for 2 s, which is safe at any time. A request
or a page is divided into batches whose keys fit.

A later independent model-run test found that a gateway did not start on a full directory, because the marker of its claim needs an inode. The start now leaves the claim to the first upload, as it does beside a full store. That first let a gateway start on a full copy although one on the original had answered its fence, so the start now verifies the directory again.

**What is left.** A directory that has been full since the upgrade has no spare file, and a file system that copies on write cannot overwrite one. The deletion then still fails, because it would have no fence.

**Cost.** 1,152 KiB in each object directory.

**Tests.** `TestConcurrentAnnouncementsOnAFullDiskUseAndReturnDistinctSpareFiles`, `TestAnnouncementsOnAFullDiskWaitForASpareFile`, `TestAnnouncementOnAFullDiskRevokesAnAbandonedOne`, `TestEachBatchOfDeletionsFitsIntoASpareFile`, `TestStartToleratesOnlyALackOfSpaceForItsClaim` and `TestKnownBugFullDiskRefusesAnAnnouncementWithoutASpareFile`.
