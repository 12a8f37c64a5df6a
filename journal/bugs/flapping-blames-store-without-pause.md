# The one store without a pause is blamed for stalling witnesses

**Found by** an independent model-run test. Two witnesses stalled for 250 ms every 2 s, and the stores had rare pauses of their own. The ranges changed their leaders 6 to 12 times in 120 s, and the status said "Check the network". No call failed.

**Cause.** A store with a recent pause is never blamed for flapping links. It was also left out of the count which shows that the fault is at the links' other ends, so the store without a pause seemed to be a minority.

**Fix.** The count includes every store with such links. Three runs then had no change of a leader.

**Cost.** In a cell of three stores, one with a really flapping link keeps its ranges while the caches also report the pauses of another as flapping.

**Test.** `TestStoresWithPausesCountAsEvidenceThatLinksFlapAtTheirOtherEnds`.
