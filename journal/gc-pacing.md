# Garbage collection pacing

## Problem
The large tables are off the Go heap. With `GOGC=100` a process collects whenever it has allocated as much as its live heap, so a small heap means frequent cycles on the threads that serve requests. A witness has a live heap of 2 MB.

## Options
- `GOMEMLIMIT` with `GOGC=off` needs a limit for the Go heap alone, and collects continuously once the live heap nears it. Not built.
- A ballast allocation gives a floor, but falsifies heap metrics and profiles. Not built.
- Set `GOGC` after each cycle so that the headroom is at least 1/16 of `--memory`, up to 256 MiB. Built, in `internal/node/gc.go`. Setting `GOGC` in the environment turns it off.

## Measured
`zephyr bench --local --workload workloads/main.json --key-scale 0.05 --rate 100000 --server-cpus 0-11`, 13 to 14 s of load, variants alternated, cycles counted with `GODEBUG=gctrace=1`. Other jobs kept the 32-core machine at a load average of 67 to 117, so only the cycle counts are reliable.

| headroom | cycles: store, cache, witness | server µs per operation, by round | worst class's get p99 in ms, by round |
| --- | --- | --- | --- |
| none (`GOGC=100`) | 28 to 33, 59 to 65, 60 to 71 | 55, 53, 73, 77, 80, 75 | 211, 926, 266, 135, 64, 127 |
| up to 32 MiB | 26 to 29, 40 to 43, 3 to 4 | -, -, -, 86, 76, 47 | -, -, -, 59, 94, 918 |
| up to 256 MiB | 9 to 10, 7 to 8, 1 | 73, 76, 80, 83, 84, - | 227, 102, 135, 62, 78, - |

Two guesses were wrong:
- The live heap was expected to be a few megabytes everywhere. Under this load a store has about 130 MB, in which deduplication records and recent writes are the largest parts, and a cache 85 to 110 MB.
- Fewer cycles were expected to save CPU. In all five paired rounds the 256 MiB variant used more CPU per operation. The cause is not established. The runs with the longest stalls used the least CPU, probably because a stall makes batches larger, and a larger heap also touches more fresh pages.

## Choice
An eighth of the node's memory, up to 1 GiB. At 256 MiB a cache still collected every 1.7 s, with pauses of 3 to 13 ms. Headroom cuts cycles 3 to 60 times, and tail latency is what limits the score. A gain in CPU or latency has not been shown. Repeat the comparison on an idle machine, and remove the pacing if it gains nothing there.
