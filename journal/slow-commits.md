# Commits that slow down without a queue

## Problem
A range admitted writes up to a limit that fell while commits took over 50 ms longer than their base latency. The base rose only with a write that had the range to itself, and a busy range has none. So a store whose host or disk slowed it down fell to the minimum, and stayed there. [On machines](fleet-runs.md#run-2-the-packet-budget), 0.1% of the writes were shed, and [after the loss of a zone](fleet-runs.md#run-8-a-rehearsal-of-the-full-size) such refusals were the only lasting errors.

## Options
A simulated cell takes 8,000 puts per second of 100 accounts, without retries. Then each piece of disk work takes longer on all stores, and a commit about three times that. The table has the failures among the 32,000 puts of the next 4 s.

| Rule | 40 ms | 80 ms | 150 ms |
| --- | --- | --- | --- |
| Before | 7,376 | 15,348 | 22,868 |
| Raise the base if half of the work has not taken a quarter off the latency | 0 | 59 | 22,868 |
| Admit 400 ms of the rate that has passed without being blocked | 0 | 11,052 | 16,616 |
| **Both** | 0 | 0 | 16,616 |

The first rule needs a dip of the throughput to learn, and sheds meanwhile. The second fades once work is blocked, and cannot return while a backlog lasts. At 150 ms a commit takes half of an attempt's timeout, which is beyond both.

Not built: a sample as the base whenever the range is at its minimum. With hundreds of active ranges, a real queue keeps all at the minimum, so the base would follow it upward.

**A wrong guess:** that stopping real stores for two thirds of the time, in slices of 50 or 120 ms, would reproduce it on loopback. Some commits stay punctual then, so no queue counts as standing, and the old rule shed nothing.

## The first seconds of a leadership
A change to placement, which only shifted the schedule, made the test at 80 ms fail. It then turned out to fail in 5 of 32 seeds. The steady rate was an exponential mean that started at 0, so after 1.5 s a range admitted only 310 ms of its rate, and a commit took up to 320. Once blocked, the allowance faded. Every new leader had that weakness, also after a failover to a slow host.

The mean now covers only the time that has been observed. The unchanged test passes in all 32 seeds.

## Cost
In the first second of a flood, a range that was already busy can hold 400 ms of its earlier rate instead of 50 ms of its capacity.
