# An unreadable sector in the log or the manifest was a crash loop

**Found by** the work on [bad sectors in tables](bad-sector.md), which left it open.

**Symptom.** With one block of the Raft log, the manifest or `IDENTITY` returning `EIO`, a store exited at every boot. That included a block behind the end of the log, which holds nothing.

**Cause.** A bad sector was told from a failing device by other blocks of the same table. These files were not read that way, and may have only one block.

**Fix.** A node reads its data directory through `blockio.BadSectorFS`. After an `EIO` it repeats the read block by block, with direct I/O. A block that fails three more times, each between successful reads of another file, reads as zeros. The checksums then treat it exactly like wrong bytes: the store is rebuilt if it held data, and nothing happens if it did not. The next write to the block replaces it. A witness may have no other file, as an independent model-run test of the fix found, and then syncs a temporary one instead.

A device that fails every read, or a write, still ends the store and costs it nothing: a volume that detaches from three stores at once must not cost their IDs.

**Wrong guess.** Reporting every bad sector of the log as corruption is simpler, but gives up an intact disk for a block in the unused part of a recycled segment.

**Cost.** Up to twenty more reads for each block that fails.

**Tests.** `datadir.TestBadSectorAtBootIsDamage`, `datadir.TestBadSectorBehindTheLastFrameIsNoDamage`, `datadir.TestUnreadableDeviceIsNoDamage`. All four kinds of block also ran on ext4 over a device with a bad sector.
