# A new controller forgets that a witness or cache has crashed

**Found by** an independent model-run test of [the earlier fix](finalize-ignores-departed-nodes.md). A witness of version 5 crashed, the stores were upgraded, and `upgrade finalize` succeeded. It is open.

**Cause.** The list of crashes is soft state. The committed record of a departed witness does not say whether an operator has removed it, and a cache has no record.

**Why it is open.** A further field would not help this upgrade, because a controller of version 5 records the crash. Taking every departed witness for a crashed one would list those that were removed as down after each change of the controller.
No data is at risk: the node has left the cell, and the cluster refuses its old binary.

**Test.** `TestKnownBugNewControllerListsACrashedWitnessAsRemoved`.
