# A gateway started on an incomplete copy, and the intact directory was then refused

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** The target's disk filled during `cp -a`. A gateway started on the copy, which lacked half of the objects, and so made
the original outdated.

**Cause.** [The markers](gateway-stale-copy.md) are symbolic links, which need no data blocks. They prove when a copy began, and not that it ended.

**Fix.** Before a directory becomes the current one, the gateway checks the file of every version and part, as an adoption does. A missing
file counts only if its record still exists, because a gateway on the same copy may have freed it.

The directory's identity could not say when to check, because it changes at each boot. Every reboot would have cost a full pass, and one lost file
would then have kept all gateways from starting. The generation now also has the inode numbers and creation times of the directory and its link `OWNER`.

**Cost.** One listing and one `open` for each version at the first start on a copy. A generation of the previous release has only the identity, so
an upgrade that comes with a reboot has that cost too.

**Tests.** `TestIncompleteCopyIsRefusedAndLeavesTheOriginalCurrent`, `TestLostFileDoesNotKeepAGatewayFromItsOwnDirectoryAfterAReboot` and
`TestCheckOfACopyIgnoresARecordThatIsReplacedMeanwhile`.
