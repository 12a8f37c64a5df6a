# A rebuild trusted an outdated survivor

**Found by** independent model-run tests of disaster recovery and of the operator's tools.

**Cause.** The plan took silence for loss, and what one survivor knew for all that exists.

| How it showed | Fix |
| --- | --- |
| The survivor had missed a new cell. `recover` then superseded a range that had migrated there, and erased its writes. | If the root was rebuilt too, a range that has had no majority since needs the operator's list of cells, and each listed cell must have reported. |
| The survivor had missed a running store, whose writes `recover` gave up. | The plan follows the stores' `--join`, their live peers and the other cells' record of this one. A store without a controller also calls every store that its cell has had, which then names it to the plan. |
| `--root` replaced the healthy root range of another cell. | Each store remembers the root's descriptor, from version 6 on. The plan asks its stores, and asks each cell whether the root answers it. |
| The command's host was cut off. The fence destroyed both system ranges, and only the fourth step noticed the live stores. | The plan refuses if any store has a controller or a live peer that it would give up. The declaration of the losses, which a store can refuse, precedes the fence. |
| The new root reverted settings that another cell had. | A cell uploads its settings with its directory, and no setting changes until all have. |
| An old majority served again, although the root refused its reports. | A controller learns the epochs from the other cells' answers, for which it already waits after a boot. |

The new tests found one more. A survivor that was still replaying its log described its records from before the replay, so the plan missed a cell. The plan now waits for the replay. A further independent test showed that a second rebuild from a store that the first had given up took the same epoch, IDs and versions, and that the rebuild of a replaced cell deleted its last copy. The plan now takes both facts from the other cells. If it has reached none, the root repeats the replacement under the new epoch.

A test of a root that runs behind a partition during its rebuild found another. After the partition, the controller of the old root's cell passed the new epoch only to its own store. An old root on another store kept answering its reports, so the cluster kept two roots, and the cells never met. The controller now sends that epoch with its reports and its heartbeat responses.

**Wrong guess.** A cell whose reports were answered seemed to prove a living root. On one of four seeds, a surviving leader without a majority still answered them, and the plan left the root out. That evidence now counts only if the plan cannot ask the leader itself.

**Rejected.** A survivor that has run since its last heartbeat looks current, and needing no flag there would have spared most scripts a change. But it cannot tell the loss of the others from a partition during which a cell joined. The list is asked for by `recover` and not by `rebuild`, because only the recovery is unsafe without it, and the rebuild lets the intact ranges serve.

**Cost.** The flag `--cluster-cells`. A store's heartbeat response has one more descriptor, and the store writes its identity when the root range or the cell changes its stores. While a cell has no controller, each of its stores calls each other one every 1.5 s. The first change of a setting after a rebuild raises the revision by 2^40.

**What remains.** In each of these, the answering nodes have the same disks as in a plain loss.

- A surviving store that knows no answering node is found only through `--join`. Before version 6, a store forgets the others at a restart.
- If the root range has migrated to a cell that no survivor knows, it announces itself to all stores that the silent cell had. At first only the leader that had the cell's reports knew those addresses, so a change of leader ended the announcements. From version 6 on the root commits them, which costs one write for each change of a cell's stores; a controller of version 5 could not load that record. If the root is cut off, and `--join` has no store of its cell, the plan includes the root range. The new root replaces the old one once the cells meet, and takes its directory and settings.
- A second rebuild of the only cell, from nothing but a store that the first has given up, takes the same epoch. Its recoveries start at other versions only because each rebuild adds its clock's microseconds, as a restore does.

**Tests.** `TestRebuildAndRecoveryFromAnOutdatedSurvivorLoseNoSurvivingWrite` and the other tests of `rebuildsurvivors_test.go` and `rebuildroot_test.go`.
