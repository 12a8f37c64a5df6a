# A replaced cell served old data on a healthy network

**Found by** reading the design, and by an independent model-run test of the operator's tools.

**How it showed.** After a common power loss, the other cell needed more than 1 s for its controller, and the replaced one served meanwhile. A replaced cell
also served for good if it had once known the other as lost.

**Cause.** A booting controller waited only 1 s for the other cells, and asked none that it knew as lost, although such a cell can have returned.

**Fix.** It asks every cell, and waits up to 10 s. Waiting only while some node of the other cell answers would not cover machines that boot a few seconds later.

A model-run test of this fix then showed an outage of 10 s when only two stores of a cell restarted. A store's heartbeat now says whether it has heard an earlier
controller, which ends the wait.

**Cost.** A whole cell that boots while another is silent serves 10 s later instead of 1 s. [A longer silence](../lost-cells.md#a-cell-that-returns) stays an assumption.

**Tests.** `TestReplacedCellWaitsForACellThatBootsLater`, `TestCellWithARunningStoreWaitsForNoSilentCell` and `TestReplacedCellAsksACellThatItKnowsAsLost`.
