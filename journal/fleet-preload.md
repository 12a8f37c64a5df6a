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

## Balancing during the load
The controllers balanced during and after the load, on sizes and write rates that are still changing. On 984 machines they made about
1,050 exports in that minute, scattering included, and the 410 ranges became 956.

So stores now report that they receive uploads. While any does, and for 30 s, neither bytes nor counts move a range between cells. Balancing
within a cell continues, because one stream would otherwise fill three disks.

## Preload by import

The generators' streams divide the keys in the order of cell and then class. All cells fill at the same rate, and the ranges number cells times
classes, plus streams. Giving each stream a share of every class would multiply the streams by the classes too.

Files need strictly ascending keys, and one account can have 50 million. A generator sorts one chunk at a time, which has the keys with some adjacent values of
the template's first placeholder. At `--key-scale 100`, five sampled generators of 2,000 each used 2.3 to 4.8 s of CPU for about a million keys, start included, and 290 to 410 MB.
Three generators loaded 8 million keys into four local cells in 6.5 s. The only 19 exports were those of the scattering, also 45 s later.
On separate machines, two cells of three 4-core stores took 80 million keys each in 45 s.
