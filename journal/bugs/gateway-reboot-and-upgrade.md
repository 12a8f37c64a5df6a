# One damaged object stopped a gateway after a reboot and an upgrade

**Found by** an independent model-run test of the gateway.

**How it showed.** The gateway called its original directory an incomplete copy, and advised `--adopt --delete-missing`, where `--adopt` was enough.

**Cause.** The generation of an earlier release has no origin, and its identity changes with each boot. So the directory was verified like a copy.

**Fix.** The directory is the original if it has the recorded inode, and the generation's marker was created before its record, within 1 s. The inode
alone would accept a copy in the root of another file system. The error names the plain `--adopt` first.

On a file system without creation times, every reboot had the same effect. The time of an inode's last change now stands in for them: no copy can preserve it either, and nothing changes a marker or the link `OWNER`.

**What is left.** If the earlier gateway's clock was further ahead, the start still verifies all bytes and refuses damage. The older link `OWNER` would tolerate any such offset, but it would also accept a copy that was begun before the last generation and updated incompletely.

**Cost.** A copy with the same inode number is not verified if its machine's clock dates it before the last generation of the earlier release.

**Tests.** `TestDamagedFileDoesNotKeepAGatewayFromItsOwnDirectoryAfterARebootAndAnUpgrade`, `TestOriginWithoutCreationTimesOutlastsARebootAndChangesWithACopy` and `TestKnownBugDamagedFileStopsAGatewayWhoseClockWasAheadAfterARebootAndAnUpgrade`.
