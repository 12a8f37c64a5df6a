# The gateway misjudged a damaged or unsynced directory

Found by reading, in an independent model-run test of the gateway's fixes and in a check of its fsync calls.

## How it showed

- `s3gateway --adopt` accepted a truncated blob, as an interrupted copy of the directory leaves one. The object was listed, and its GET got 500.
- If the disk lost the blob of a completion that had crashed before its write, the next call ended the upload and freed its parts.
- With `--dir a/b/c` and no `a`, the entries of `a` and `b` were not fsynced. No power loss has shown that.

## Cause

The adoption checked only that a file exists. A missing blob counted as proof that its object had been written, replaced and collected. Only the last parent directory was synced.

## Fix

The adoption opens each blob as a GET does, which compares its size. A key that still has the version from before the claim proves that the write was not applied. Each new directory is synced in its parent.

Under `strace`, a PUT fsyncs the blob and then its subdirectory before it answers, and a start syncs the 256 subdirectories and both links before it listens.

## What cannot be told apart

If the key is missing both before and after the claim, a lost blob leaves exactly the state of a completion whose object was deleted and collected. Opening that upload again could bring back a deleted object, so it ends.

An outdated copy of the directory was first put here too, because it never serves other bytes. [That was wrong](gateway-stale-copy.md).

## Cost

None.

## Tests

`TestAdoptionRefusesTruncatedBlob`, `TestLostBlobOfUnappliedClaimKeepsUploadOpen`. The sync of new parents has no test.
