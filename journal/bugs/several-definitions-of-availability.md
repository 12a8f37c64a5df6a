# The controller had several definitions of availability

**Found by** independent model-run tests of the operator's tools, of replication and of disaster recovery.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `maintenance start` admitted the stop of a voter whose two peers had no link. `status` printed no `AT RISK:` line. | The check counted working voters, and ignored links. | `Topology.AssessRange` asks whether any voter could commit as the leader, given the links and the position holders. The status, the gauges, the critical domains and the maintenance all use it. |
| With three of six machines down, ranges that took no write were `under-replicated`. Each `WAITING:` line said "1 ranges", and that the holder might have writes. | Only the maintenance knew the rule of the holders. | The same. A wait for a holder counts no range, and has its own advice. |
| `systemctl restart` on all machines stopped all stores together. | A store served its load balancers for 35 s after SIGTERM, and counted as working. The restart of its witness ended the maintenance meanwhile. | A store or witness reports its pending stop at once. |
| The maintenance of an empty store made a cell of six give up its holders. | The holders ignored the delay of the repair. | They use the state by which placement treats a store. |
| A holder that only its store could not reach was never replaced. | The choice used only the controller's view. | It also uses the verdict on the link, which is remembered for a minute, so two such holders do not replace each other. |
| Five replicas on the zones a, a, a, b and c gave zone a every majority. | Placement drops a limit that it cannot meet, and the setting only counted stores. | The setting is refused if a cell would lose a tolerance. `init` compares its stores with it. |

**Rejected.** A store could start its hand-off at SIGTERM, and report that with the existing field. It would then be suspect for 35 s, and its ranges under-replicated, although it serves.

**Cost.** While a link or a holder is down, each assessment examines every range once per domain of its voters and holders. A healthy cell skips that.

**Tests.** `TestStatusAndMaintenanceAgreeWithWhatARangeCanCommit` compares both verdicts with a write after the stop. The others are in `availability_test.go` of the scenarios and of package `placement`, and in `TestChooseHolders`.
