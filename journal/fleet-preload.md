# A bulk load into many cells

## Problem
All keys start in one range of the first cell. On 996 machines the preload overloaded that cell and timed
out with data in 20 of 83 cells. Its window was fixed at 32,768 writes for each generator.

## Options
1. **Split only,** and let the controllers spread the empty ranges by count, which they do in an idle fleet. Not built: every
   range would leave from the first cell, the tolerance is 20%, and a cell would get a random mix of tenant classes.
2. **Split and name the cell.** The target cell skips its balance check and still picks stores and witnesses itself.
   The client halves the span recursively and moves each upper half, so the source cell changes with every step.

## Choice
Option 2, as `zephyr split --cell` and `zephyr scatter`. The preload's window also adapts to latency. The two were not measured apart.

| One-core machines | Cells | Ranges | Scatter | Preload |
| --- | --- | --- | --- | --- |
| 36 | 3 | 15 | 1.8 s | 1.5 million keys in about 7 s |
| 240 | 20 | 100 | 4.3 to 5.7 s | 20 million in about 20 to 33 s |
| 984 | 82 | 410 | 7.7 s | 82 million; 7 sampled generators of 246 took 11 to 33 s |

## Open
The controllers balance during and after the load, on sizes and write rates that are still changing. On 984 machines they made about
1,050 exports in that minute, scattering included, and the 410 ranges became 956. An import would be cheaper if balancing waited for it.
