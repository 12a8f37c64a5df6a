# Progress during lasting faults, and the controller's verdicts

**Problem.** The random simulation required progress only after all faults had ended, and never asked the controller anything. Independent tests had found outages beside slow disks, and wrong verdicts of `status` and `maintenance`, that it could not find.

## Options

| Option | Why not, or why |
| --- | --- |
| Add the checks to `TestRandomFaults` | Its faults overlap without a bound and last milliseconds, so nothing says which ranges must serve. Every recorded seed of a mutant would change too. |
| Predict each range's availability in the test | That is a second copy of the assessment, with the same gaps. |
| **Two runs.** One has only faults that a cell must tolerate, and requires that everything serves. The other has any faults, and requires only that the controller and a write agree. | Chosen. Neither needs a model. |

[The simulation's README](../test/simulation/README.md#faults-that-last) describes them. The default run has five seeds of each, which take 1.5 s of its 49 s on four CPUs.

## What they found

- [No get succeeded over slow links](bugs/gets-fail-over-slow-links.md).
- [Slow disks kept a range without a leader](bugs/slow-disks-restart-elections.md).
- [A distant controller was always asked last](bugs/distant-controller-is-asked-last.md).
- [A maintenance could stop a range](bugs/maintenance-stops-serving-range.md), in seven ways.
- [The state of a range contradicted its writes](bugs/status-contradicts-writes.md), in three.
- [The only voter with enough links does not take over](bugs/connected-voter-does-not-take-over.md), which is open.
- [A client stays with its only listed cache](bugs/client-stays-with-cut-off-cache.md), which is open too.

## Failures that were the test's

- Merges and transfers every second starved a range whose every step took 450 ms. They now pause for up to 20 s once something is slow.
- Snapshot chunks of 512 bytes took a round trip each, so a move never ended.
- Dozens of deletes of unknown outcome made one key's history too costly to check. A probe now has a key of its own.
- A random drain left one cache in service, which the fault then hit.
- A disk stalled before a maintenance, and its idle store noticed that only afterwards. A probe now follows each fault, and a maintenance waits out the 3 s in which silence is tolerated.

## Can the checks fail?

| Mutant | Check | Failed within |
| --- | --- | --- |
| A commit waits for a dead voter | A dead minority | 2 seeds |
| A sync of 0.5 s counts as a stall | Slow disks | 28 |
| A cache does not wait for the round trip | Slow links | 43 |
| A controller commits nothing without the root | A paused cell | 5 |
| A cell is removed with its ranges | Removed cells | 28 |
| A maintenance counts a stopped store | Admitted stops | 4 |
| The assessment ignores blocked revocations | The comparison | 121 |
| The status ignores position holders | The comparison | 167 |

A client that sends every call to the first cell passed 200 seeds. It falls back to other cells, so that mutant breaks no promise.

## Limits

Of the last 1,700 fresh seeds of `TestRandomFaultsThatLast`, none failed. Of the last 3,700 of `TestRandomFaultsBesideMaintenances`, seven did, each for another combination of broken links or for one of the reasons above. Each is fixed or a known issue, and 800 further seeds then passed. More seeds will probably find more.

The comparison needs one round of agreement within its timeout, so it misses a verdict that flaps. A controller that does not answer is not compared. No link to a cache or witness fails alone, and the load is a few calls per second.
