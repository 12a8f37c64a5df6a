# The keys of a lost cell

After `remove --cell`, the cell's keys refused every request and every backup failed. The only way out was a new fleet. The rejected options below were not built.

## New ranges

| Question | Choice | Rejected |
| --- | --- | --- |
| Who decides? | The root. It removes the cell and reassigns its spans, in one generation that it stores in the cell's record. | The cell that the command calls. Two commands could then create overlapping ranges of one generation in two cells. |
| Who creates the ranges? | The target's controller, as a recovery without a survivor, so the persistent attempt and the snapshots to the followers exist already. | The command. The target would lack routes for its own spans until an operator came back. |
| Which versions? | The generation skips 256 recoveries above the highest in the directory, and a recovery's versions follow its generation: 2^48 above the last restore. | The backup's versions plus a gap, which `--empty` lacks. |
| What do clients see during the load? | `unavailable`. The descriptor has `restoring_cell` until an entry clears it, and splits inherit it. | An open range that records deletes, as in a whole restore. Clients cannot be kept away here: a get would miss an object, and a put with `if_absent` would win against it. |

The closed range also settles the fencing. Each import entry is conditional on the generation, and the opening ends that, so a stalled run cannot bring back a deleted key.
Closed ranges do not merge, because the opening of one stream would otherwise open the keys of the next. They refuse backups, which would supersede the good one with an empty span.

**A wrong guess** was that a stranded range in a controller's table has a replica. A source cell can keep the joint descriptor of a finished migration after its stores have
deleted their copies. `restore` then asked for a `recover`, which found no survivor. That showed in 4 of 6 runs on real processes that lost a cell just after an import. The stores had removed their replicas between two reports, so the controller never saw the last descriptor. `TestReplacementAsksForNoRecoveryOfAMigratedRangeWithoutAReplica` reproduces that.

The command first refused a backup that lacks keys of the cell after 14 s, when it had already replaced the cell for good. If no other cell is silent, it now takes the keys without a listed range for those of the lost cell, and refuses after 2 s without a change.

## A cell that returns

**It cannot be fenced for certain.** Take a cluster of two cells, and a client that reaches only cell 2:

1. Cell 2 loses power, or is suspended. Cell 1 loses power too, and cell 2 returns first.
2. Cell 2 loses power, or is suspended. It is replaced, and returns behind a partition.

Cell 2 has the same disks in both, and gets no message from cell 1. The guarantee of containment requires service in the first, so it serves in the second.
`TestBeyondFaultModelReplacedCellServesWhileItReachesNoOtherCell` runs both. Only the operator can exclude the second, so `restore --cell` demands that confirmation.
`remove --cell` does not, because released scripts call it, and it alone changes no key.

| Rejected | Why |
| --- | --- |
| A lease from the root | No cell would serve while the root is down, and a suspension with stopped clocks outlasts any lease. |
| A booting cell waits for the root | No cell could restart while the root is down. |
| A booting cell waits for any one other cell | With two cells, a power loss of one during an outage of the other would stop both. A cell that was suspended or cut off does not boot, so the assumption would stay. |
| Each request carries the replacements that its sender knows | It costs every request, and adds nothing: a Go client that knows can avoid the cell itself, and a caller over HTTP knows nothing. |

**Everything that knows of the replacement acts on it.** Each rule has a mutant, and each of the last three was a wrong answer that a scenario showed.

| Rule | Without it |
| --- | --- |
| A controller whose store has just booted asks all other cells about itself before it answers any node. That costs up to [10 s](bugs/replaced-cell-boots-first.md) while another cell is silent. | Every boot of the lost cell serves until its first report to the root. |
| A controller asks one other cell per second while it has no answer from the root, or hosts the root itself. | A lost cell that had the root range reports to its own copy, and serves for ever, even after the partition has healed. |
| A cache ignores the routes of a replaced cell. | A cache of a **surviving** cell that had once read from the lost stores returns to them whenever it reaches no cache of the new owner. The lost cell's caches serve until their leases end. |
| A Go client that knows of a replacement sends no call to its configured endpoints, only to listed caches. | When the listed caches are silent, it falls back to an endpoint in the lost cell. |

The controller of a replaced cell also stops its cleaner. It would otherwise delete the replicas, which may be newer than the backup.

## What stands in the way

- A lost cell that boots without reaching any other cell, or resumes from suspension, serves its old data to the clients that reach it, [until it reaches one](#a-cell-that-returns). So does a surviving cache that has been cut off from its controller since before the replacement.
- The loss of the only copy of a new range, and a rebuild of the target cell, [left keys without a range](bugs/replacement-leaves-keys-without-range.md). Both are fixed.
- A range whose outgoing replicas are left in another cell [had to be recovered from those](bugs/replacement-prefers-outdated-replica.md), although the backup could be newer. That remains only before cluster version 6.
- The random simulation loses no whole cell. Scenarios and real processes cover the replacement.
