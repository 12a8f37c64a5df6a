# A full object directory blocked the deletions that would free it

**Found by** an independent model-run test of the gateway.

**How it showed.** A rule with `NewerNoncurrentVersions` expired nothing. With the stores at their reserve too, a DELETE without versioning answered 500.

**Cause.** Both need [an announcement](gateway-refused-intent.md), whose file needs a free block.

**Fix.** The directory has four preallocated files. After `ENOSPC`, an announcement overwrites one and renames it, and its removal renames it back.
The names of empty files cannot hold a key of 1,024 bytes.

**What is left.** Without a usable spare file the deletion still fails, because it would have no fence.

**Cost.** 1,152 KiB in each object directory.

**Tests.** `TestConcurrentAnnouncementsOnAFullDiskUseAndReturnDistinctSpareFiles` and `TestKnownBugFullDiskRefusesAnAnnouncementWithoutASpareFile`.
