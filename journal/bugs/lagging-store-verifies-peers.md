# A lagging store verified its rolled-back peers

**Found by** an independent model-run test of [the fix for outdated witnesses](outdated-witness.md).

**How it showed.** All stores of a cell were restored from old images, and the witnesses kept their disks. One store had been down
during the lost writes. It booted while the witnesses ran, and the other two booted while these were down or cut off. The cell served old data.

**Cause.** The witnesses rightly verified the lagging store, which had lost nothing. It then verified its peers with its own record of
their durable positions, which was as old as their disks. A verified disk had been taken for current knowledge of other disks.

**Fix.** Whoever answers an unverified store sends the positions of all stores, and the store takes them over. So a verified store
knows what a majority of the witnesses knew at its boot, also if another store has verified it, and it exposes its peers as a witness would.

Two more paths led to the same result, and are closed too:

- A rolled-back store sent its peers a position of its new boot before it was verified. That outranked whatever they later learned
  from the witnesses. It now sends none until then.
- A store of another cell counted as a verifier, although its witnesses know nothing of this cell.

**Rejected.** A store could verify only the peers that it has seen verified since its own boot. That needs no new field, but a store that
returns to two serving peers would wait for the witnesses if both had restarted meanwhile.

**Cost.** About 20 bytes per store of the cell in each answer to an unverified store, and in each segment of a store's log. Two fields
in the wire format.

**Tests.** `TestLaggingStoreVerifiesNoRolledBackPeer`, with three orders of boots, and `TestStoreOfAnotherCellVerifiesNoDisk`.
