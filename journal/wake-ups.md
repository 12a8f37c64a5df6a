# Waking fewer threads

## Problem
In [the main job's profile](time-budget.md), waking a thread on another CPU costs the sender about 15 µs, because the interrupt passes through the host.
A cache's loop woke two witnesses for each check, and a worker for each scan and each page. The log's worker started 0.4 ms after the store's loop had submitted its job.

## Method
A patch switched between variants every 1.5 s within one run. The figures are from an EPYC of family 26 at half size: 6 server CPUs, 128 clients, 5 million keys and
330,000 arrivals/s. Other work took 4 to 7% of that machine's time, so its tails show nothing.

## Workers wait on a futex
A send on a channel puts the worker on the loop's processor. The runtime wakes a thread, which sleeps once more before it may steal that goroutine, and then wakes
another thread to look for further work. Now four workers of each loop wait in a system call for up to 10 ms, without a processor, and the loop wakes the thread itself.

| 12 s each | Cores of a store's process | LIST p50 / p90, ms | Write p50 / p90, ms |
| --- | --- | --- | --- |
| Channel | 1.608 | 3.6 / 9.3 | 10.6 / 16.9 |
| Futex | 1.574 | 2.8 / 7.1 | 9.9 / 14.9 |

That is 0.3 µs per operation. The loop still pays for one wake-up per job.

## Stores and witnesses poll on a timer
A loop with input more often than every 0.5 ms sleeps for 0.2 ms at a time, so that no sender wakes it. Polling without sleep would need a CPU of its own.

| 6 s each | Busy share of a cache's loop | Cores of a store's process | Cores of a witness | Check p50 / p90, ms |
| --- | --- | --- | --- | --- |
| Nobody polls | 61.7% | 1.594 | 0.179 | 0.16 / 0.65 |
| Witnesses, every 0.15 ms | 59.1% | 1.607 | 0.195 | 0.27 / 0.72 |
| Witnesses, every 0.3 ms | 59.0% | 1.587 | 0.167 | 0.35 / 0.74 |
| **Witnesses and stores, every 0.2 ms** | 58.1% | 1.554 | 0.173 | 0.27 / 0.50 |
