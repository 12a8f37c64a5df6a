# An admitted maintenance could stop a range

**Found by** `TestRandomFaultsBesideMaintenances`, which stops each machine that the controller admits. About 1% of its seeds failed.

| The maintenance stopped | Cause | Fix |
| --- | --- | --- |
| a third position holder, beside two other maintenances | A range that was unavailable already counted only if it had a member on the machine. A voter that lagged for a moment made it seem so. | Such a range also counts if it needs a holder or a system range's witness there. |
| a holder of a voter that the controller did not reach | That voter could not report its silent holders. | Each of its holders counts as needed. |
| a voter, while the others were giving up their holders | The controller knew only a store's new holders, and the change needs three of the previous ones. | The report has both sets, and the assessment requires both. |
| a voter of a system range, after its three witnesses | The assessment ignored those witnesses, which a descriptor names by address. | It applies the rule of user ranges: without a witness, every voter is needed. |
| two future voters of a move | The controller knew the targets only of its own moves, and not those of its predecessor's. | For such a move, any voter or learner may be among the new voters. |
| a voter beside one with a stalled disk | A stall changes a store's state only after 3 s, counted anew by each controller. | A reported stall counts at once. |
| a voter beside one that had lost power in the previous maintenance | That maintenance had ended within the 3 s. | A node counts again only after a heartbeat that follows its maintenance. |

**Cost.** The next maintenance waits for one heartbeat after the end of the last. A store of an earlier release reports no previous holders.

**Tests.** One for each row, in `lastingfaults_test.go` of the scenarios.
