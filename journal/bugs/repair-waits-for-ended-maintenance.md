# A repair waited for a maintenance that was over

**Found by** independent model-run tests of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A dead store was not rebuilt for 2 h, because its last maintenance had ended while `dead-timeout` had that value. | The controller stored a deadline. So it did after a zone's outage, and for an excluded witness. | It stores the start, and adds the current timeout. |
| A machine was shut down and removed. Its replacement, with the same name, got no replica for 30 minutes. | The maintenance matches by name, and waited for a restart at the old addresses. | The removal of its last store ends it. |
| By reading, the stop of a drained store kept the rest of its machine in maintenance as long. | The same wait. | A drained node that is dead counts as restarted. |

**Cost.** None.

**Tests.** `TestRepairFollowsADeadTimeoutThatWasLoweredAfterAMaintenance` and `TestMaintenanceEndsWithTheLastStoreOfItsMachine`.
