# After a rebuild, keys without a range counted as healthy

**Found by** independent model-run tests of disaster recovery, of replication and of many cells.

**How it showed.** A cell lost its system ranges and all replicas of a user range. After the rebuild, `status` was healthy and no gauge rose. `drain --cell` removed the cell, after which the keys could neither return nor be restored. The drain of a store never ended.

**Cause.** The rebuilt directory had no span for those keys, so no cell expected them, and the root stayed in its rebuild for good.

**Fix.** Once it has every copy, the root assigns the remaining keys at generation 0, which any reported range outranks. Until then a rebuilt cell counts them as missing. A cell is removed only with a current directory.

Missing keys used to block every drain of a store, because their unknown descriptor may name the store's address under an earlier ID. If all members have reported, they now block only a store whose address has had such an ID. A rebuild records the stores that it gives up for that purpose, and no departed store is forgotten while keys are missing.

A model-run test of this fix rebuilt two cells. The root gave the missing keys of the second to the first, and `drain --cell` removed the second. A rebuilt cell now stays while another rebuilt one lacks ranges.

**Cost.** `drain --cell` ends only while the root answers, which the removal needed anyway.

**Tests.** `TestKeysWithoutARangeAfterARebuildAreReportedAndKeepTheirCell`, `TestKeysWithoutARangeBlockOnlyTheDrainOfAStoreAtALostAddress` and `TestRebuiltCellIsNotRemovedWithoutTheRoot`.
