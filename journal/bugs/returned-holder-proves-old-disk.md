# A lost position holder returned and proved an old disk

**Found by** independent model-run tests of replication and of disaster recovery.

**How it showed.** One zone of six machines was down. A third machine booted on an unmounted directory, or was down and removed as
`zephyr status` advised. A put then committed with two holders. After a power loss, the zone of those two stayed down, the other voter
had an old image, and the third machine had its disk again. It proved the old disk together with the first zone, and a get returned the overwritten object.

**Cause.** A lost holder counted towards the three that protect a sync, "because it is part of no later majority". Nothing kept it from returning.

**Fix.** Wiped, removed and retired holders are now one class, which counts only if every other holder has answered. A majority that misses
a protected position then consists of three such holders. One rule serves for protection and for the check at boot.

The model then found a second path, once a lost holder could return. An old disk boots beside three lost holders, so it is checked and not proven, and sends
its new position. A holder that returns gets that position through another node before it is asked, and at the next boot it proves the disk. So a store that
boots without a proof now gives up its holders first.

Two alternatives fail:

- A returned holder could wait for a controller before it proves a disk. But the controller needs those proofs after a power loss.
- `remove` could keep its effect, and the holder could learn of it. But the four machines that run after the power loss have the same disks as after
  a plain power loss at the moment of the image, after which they must serve. No node among them has heard of the removal. So the write must not commit.

The same argument shows that the remaining case has no fix. If a store is ever to continue with two holders, the other three can return and prove an old disk.

**Cost.** With three holders silent, the removal of one no longer ends the wait. One must return, or all must be removed. A holder on an empty disk
no longer replaces a silent one. No format changes.

**Tests.** `TestLostHolderDoesNotCountBesideSilentOnes`. In `test/model` a lost holder can now return, and the old rule is a mutant that loses a frame.
`TestRemovalOfLostHoldersEndsTheWait` now removes all three holders, and `TestLostHolderCountsNeitherForProtectionNorForTheProof` requires the opposite of its predecessor.
`TestStoreReplacesHoldersThatWereRetiredWhileItWasDown` has lost [its wait of 20 ms](../promise-check.md#changed-fault-tests), because the store now has no previous holders by then.
