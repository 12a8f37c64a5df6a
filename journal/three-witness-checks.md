# A dense loop asks all three witnesses

## Problem
A get waited for the slower of two witnesses, and asked the third only after 2 ms or more. In [the time budget](time-budget.md), a witness waited for its CPU in 70% of the slowest checks.
It shares two CPUs with a store's loop and its merges, and a kernel with 250 ticks per second lets a thread that fails to preempt wait for 4 ms.
The same two witnesses took the checks of a loop for 50 ms, so each such wait delayed two thirds of all gets in the cell.

## Method
A patch switched between the variants every 1.5 s within one run, on an EPYC of family 26 at half size: 6 server CPUs, 128 clients and 5 million keys.
Other work ran on the machine's other CPUs. The last column but two has the quartiles of the p99 of single turns.

| Run | Variant | Get p50 / p90 / p99, ms | Gets over 5 ms | p99 of a turn, ms | Busy share of a cache's loop | Cores of a witness |
| --- | --- | --- | --- | --- | --- | --- |
| 370,000/s for 100 s, 0.3% steal | Two witnesses | 2.20 / 3.14 / 14.4 | 2.29% | 4.2 / 4.8 / 7.3 | 57.5% | 0.169 |
| | **Three** | 2.08 / 2.87 / 4.0 | 0.26% | 3.4 / 4.0 / 4.1 | 58.1% | 0.193 |
| | Three, and scans wait 4 ms for each other | 2.09 / 2.90 / 4.4 | 0.65% | 3.6 / 4.2 / 5.0 | 58.0% | 0.192 |
| | Three, witnesses do not poll, and stores poll every 0.4 ms | 1.98 / 2.79 / 4.3 | 0.57% | 3.8 / 4.0 / 4.7 | 62.1% | 0.190 |
| 350,000/s for 54 s, 2.2% steal | Two witnesses | 2.45 / 3.86 / 17.5 | 4.54% | 4.5 / 7.4 / 8.6 | 64.8% | 0.186 |
| | **Three** | 2.30 / 3.37 / 5.9 | 1.76% | 3.4 / 5.3 / 6.2 | 66.2% | 0.211 |
| | Three, and witnesses poll every 0.3 ms | 2.39 / 3.52 / 6.7 | 2.47% | 3.8 / 5.7 / 8.4 | 67.0% | 0.196 |

One stall of the machine decides the p99 of a whole variant. By accident, a third run had four equal variants, and their p99 were 6.3, 6.4, 8.3 and 31 ms. So the median turn is the figure to compare.
Two runs at full size lost 16 and 24% of their CPU time to the host, and were overloaded with either variant.

**Wrong guess:** [an earlier trial](client-held-batches.md#other-variants) dropped this variant for its CPU. That run had too much steal to show its tail.

## Choice
A loop asks all three while it is dense and its [packet budget](packet-budget.md) imposes no interval. That costs about 0.25 µs per operation. Any other loop has few gets per message, or too many packets already.
A witness that is unavailable, or much slower than the others, is still left out.
