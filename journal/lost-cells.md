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

## A cell that returns

A lease from the root would fence it for certain, but then no cell could serve while the root is down. So the lost cell's witness leases are awaited first, and
a controller whose store has just booted asks all other cells about itself before it answers any node. Stores form no quorum without its list of recoveries.
A failover within a running cell asks nothing. The price is up to 1 s at the boot of a cell while another is silent.

The controller of a replaced cell also stops its cleaner. It would otherwise delete the replicas, which may be newer than the backup.

## What stands in the way

- A lost cell that boots without reaching any other cell, or resumes from suspension, serves its old data to the clients that reach it, [until it reaches the root](bugs/replaced-cell-forgets-its-replacement.md).
- If the target cell is rebuilt between the root's decision and the creation of the ranges, it creates none, because it cannot know which exist.
- If the only copy of a new range is lost before its followers have their snapshots, `recover` finds no survivor.
- A range whose outgoing replicas are left in another cell must be recovered from those, although the backup may be newer. The command refuses to choose.
- The random simulation loses no whole cell. Scenarios and real processes cover the replacement.
