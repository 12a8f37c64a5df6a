# Announcing after the sync

## Problem
From the moment that witnesses have recorded a write until a replica has applied it, each get of its key waits at that replica, and so does each LIST of its range.
At 580,000 arrivals/s that was 3% of the gets of two classes, so it set their p99. They waited 1.7 ms at the median and 3.3 ms at the p90.

A busy leader announced an entry when it proposed it. The log then waited up to 1 ms for the other stores' entries, and synced. A follower learned of the commit with the next round, or when a read asked for it, and applied every 20 ms.

## Changes
- **A busy leader holds its announcements until its own sync has ended,** and for at most 4 ms. The followers sync at the same time, so a write waits one more round trip to a witness. That is free where a follower is as far away as a witness.
  No rule of the protocol depends on when a message arrives, so none changed. A store that is not busy announces at once.
- **A commit of at least 1 KiB goes to the followers at once, and they apply it at once.** With hundreds of active ranges most commits are smaller, and still cost no message.

## Measurement
One run at 420,000 arrivals/s with 8 million keys on 12 EPYC cores changed the variant every 0.5 s. The host took 9% of the CPU time, which hit all variants alike. The table has the reads per second that waited at each of two stores.

| Variant | Gets | Gets over 2 ms | LISTs | LISTs over 2 ms | Cores of the process |
| --- | --- | --- | --- | --- | --- |
| Before | 446, 384 | 210, 184 | 1,471, 1,404 | 764, 733 | 2.93, 2.95 |
| Held announcements | 321, 308 | 86, 81 | 1,073, 1,002 | 391, 388 | 2.88, 2.99 |
| Immediate commits | 337, 349 | 199, 211 | 1,401, 1,373 | 778, 776 | 2.98, 2.96 |
| **Both** | 163, 166 | 75, 76 | 698, 677 | 311, 278 | 2.96, 2.98 |

Immediate commits alone gain nearly nothing, because most reads then still wait for the sync. The effect on the latency of writes was not measured apart.

System ranges keep the old rule, because no read waits at their followers. Applying the new one there also changed the timing of a test's setup, in which an outdated replica must stay unnoticed.
