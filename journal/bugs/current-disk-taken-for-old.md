# A current disk was quarantined after a boot from an old image

**Found by** an independent model-run test of [the fix for rolled-back cells](lagging-store-verifies-peers.md).

**How it showed.** Two stores booted from old images, and the cell rightly served nothing. The operator put their current disks back while the
third store kept running. A current disk, with the only copies of the last writes, was then quarantined as an old one.

**Cause.** The running store remembered the boot epoch of the old image. The current disk lacks that epoch, which counted as proof of a
rollback. But that boot had never been verified, and had promised nothing.

**Fix.** Only a durable position is such proof, and a store advertises one once it is verified. A remembered epoch ends a store's ID only if
it is above the current one, because the peer would then ignore the store for good. An epoch is now at least the wall time, so that the later boot has the higher one.

**Wrong guess.** The first half alone passed its test. But an epoch rose by a random step, so the old image's was the higher one about half the time.

**What remains.** If the store's clock went back between the two boots, or was far ahead at a boot before the image was taken, the order can still be
wrong. Stopping all stores before the first current disk returns avoids that. The quarantine deletes nothing while a range is unavailable.

**Cost.** An epoch takes four more bytes in each message between stores.

**Tests.** `TestCurrentDisksReturnAfterARollback`, `raftlog.TestLaterBootOutranksOneFromAnotherImage`, and the end of `TestStoreOfAnotherCellVerifiesNoDisk`.
