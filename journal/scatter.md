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

`TestScatterProceedsInAllCellsAtOnce` repeats the command's algorithm in the simulation, which charges nothing for CPU. [Its rates](../docs/performance.md#scattering) stay
level as the directory grows, so the protocol has no serial step, and the 1,024 calls are the limit.

The full size was not run. With 200 cells the simulation took about 45 ms per range for the first 1,500, and 100 ms for the first 15,000. A third of a profile with eight cells was the simulated
file system, which copies a file at each sync. A fifth was the engine's merge scheduling after each installed snapshot, which real stores pay too.
Every cell still commits every span of the directory. What that costs real machines at 370,000 spans is unmeasured.
