# A restored cluster freed the blobs of the live one

Found by an independent model-run test of the S3 gateway.

## How it showed

In a restore drill on the same `--dir`, the copy's collector removed bytes that live objects referred to, in one case without any request. After a real restore, blobs written since the backup were never freed.

## Cause

The ID that bound the directory to its cluster was a record, so a backup copied it. Nothing in a restored cluster names the later blobs.

## Fix

The directory also has the cluster ID, and `s3gateway --adopt` moves it. Every gateway holds a shared `flock` and the adoption needs it exclusively, so no collector of the old cluster survives the move.

With `--free-unreferenced`, the adoption puts one entry into the garbage queue. When that has passed the retention, the collector removes the blobs that nothing names. Choosing them during the adoption was rejected: after an unfinished restore it would choose the bytes of objects that have yet to be loaded.

Serving a copy without a collector was rejected too. It would leak without notice after a real restore.

An independent model-run test of the first version found three more losses:

- Every adoption caused the sweep, which after an unfinished restore deleted the bytes of all records not yet loaded. The gateway cannot tell that a restore is complete, so the sweep now needs the flag, and the adoption prints the count.
- A backup carried the entry of an earlier adoption, whose retention had already passed. An entry now counts only in its own cluster, and each adoption cancels the earlier ones.
- A directory of an earlier release went to the first upgraded gateway, even that of a copy. A cluster now takes it unasked only if its versions show that it was never restored.

## Cost

A restore needs one more command. So does the upgrade of a cluster that was once restored or recovered. Gateways of earlier releases take no lock. The sweep holds the IDs of all blobs in memory.

## Tests

`TestRestoredClusterMustAdoptDirectory`. `TestDataOfSecondReleaseOpensWhole` covers the old format.
