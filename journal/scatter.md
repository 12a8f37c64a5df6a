# Scattering in all cells at once

## Problem

`scatter` made 26 ranges per second, so the 370,000 ranges of a production fleet would take four hours.

## Cause

A split with its migration takes about 0.3 s, and a cache ran eight calls of each admin procedure at a time. That quotient is the
rate. The command's own 64 calls waited for those slots. The placement code was not the limit.

## Decision

`Split` gets one slot per MiB of the cache's memory, as `ExportPart` has, and the command runs 16 calls per cell, up to 1,024.
Each call looked up its key's cell several times, and each answer had the records of all cells. It now has two.

A call with many boundaries would save those round trips, but a failure in its middle would need its own bookkeeping. It was not built.

| Setup, one run each | Ranges per second |
| --- | --- |
| 1,600 ranges on 8 cells, real processes on 3 CPUs of a busy host, before | 24 |
| The same, after | 58 |
| 8,000 ranges on 200 simulated cells, with 1,024 calls | All within 5.5 s of simulated time, and 3,400 in the best second |

`TestScatterProceedsInAllCellsAtOnce` repeats the command's algorithm in the simulation, which charges nothing for CPU. With `-scatter-cells 200 -scatter-ranges 24000` it placed 3,700 to 4,100 ranges per simulated second, up to the 15,476 at which it was stopped. Eight cells placed 600 per second, up to 1,850 ranges each. Its rates stay
level as the directory grows, so the protocol has no serial step, and the 1,024 calls are the limit.

The full size was not run. With 200 cells the simulation took about 45 ms per range for the first 1,500, and 100 ms for the first 15,000. A third of a profile with eight cells was the simulated
file system, which copies a file at each sync. A fifth was the engine's merge scheduling after each installed snapshot, which real stores pay too.
Every cell still commits every span of the directory. What that costs real machines at 370,000 spans is unmeasured.

## On machines

`zephyr scatter` got 92,500 boundaries at the end of [a run on 50 cells](fleet-runs.md#run-15-the-full-size-with-colocated-caches), which had no other load by then. It was stopped after 30 s. `zephyr ranges` counted the new ranges, of which up to 800 may still have been on their way to their cells.

| Seconds | 4 | 9 | 14 | 20 | 27 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| Ranges | 1,048 | 7,052 | 13,225 | 19,579 | 27,138 | 32,509 |

That is 1,080 per second, and 1,200 after the first doublings, without a decline up to 650 ranges per cell. Its 800 calls took 0.65 s each. Measured from outside, over a half minute that includes most of that time, the busiest machine used 39% of its CPU.
