# A power loss could destroy acknowledged frames in the log's last block

**Found by** an independent model-run test of the core, which emulated the fault by zeroing a block.

**How it showed.** Three machines lost power, and on each the block that the next frame would have written was unreadable. The cell served at once, without its last one to five puts.

**Cause.** The log writes whole blocks, so each write repeated the frames in the last partial one. That is safe only if an interrupted write leaves each sector old or new.
A power loss interrupts all stores together, so such damage is not limited to a minority.

**Fix.** From version 6 on, a frame that advances the durable position ends with a padding record that fills its block.

Other frames, such as a holder's copies of positions, are not padded. They do not count towards a checkpoint, so a store without replicas would have grown its log by a block for each.

An independent model-run test of this fix found that a thousand single deletes now filled a disk of which another file had left less than a quarter of the reserve.
The log's growth between checkpoints was bounded by the reserve, and not by what was left of it. It is now bounded by both.

**Limit.** A boot writes the last frame again, because a failed sync can leave it in the page cache only. A second power loss within that write, on a majority, is not covered.

**Cost.** Half a block of log per sync on average, and a whole one under a light load, so checkpoints come sooner. No sync writes more blocks than before.

In three alternating runs of the main job for 30 s, with all other fixes up to `15d99943`, an operation took 15.7 to 16.0 µs of server CPU, against 15.7 to 19.0 at 721eff7e.
The host took 4 to 32% of the CPU time in three of those six runs, which missed the latency limits. The other three met them.

**Tests.** `TestLossOfTheBlockInFlightSparesPaddedFrames` and `TestSingleDeletesLeaveTheLogWithinTheFreeSpace`.
