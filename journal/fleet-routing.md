# Routing state in a large fleet

## Problem
Every client and every loop of a cache held the whole span map. Ranges move between cells one at a time, so a fleet that has grown has about one span per range: 400,000 for
40 trillion objects, or about 100 MB in memory. A client was not ready until it had all of them, and then connected to every cache.

## Options for the spans
1. **Keep a cell's spans contiguous.** Not built. A hot range must leave its cell wherever it lies, so this bounds nothing.
2. **A compact whole map,** about 10 MB with front coding. Not built. It still grows with the data, and a cold start of 5,000 clients would copy 50 GB.
3. **Load on demand into a bounded cache.** A client sends a key without a span to its home cell. The cache there forwards the request and returns the span. A cache asks a controller.

## Choice
Option 3. The same reply repairs a stale span, so clients need no deltas of spans. A map of up to 1 MiB is still sent whole, so that a cold start of a smaller fleet opens no
connections between caches, and no controller is on the path of its requests.

A client's spans take at most 32 MiB, and a cache's a sixteenth of its entry table, once per process. **A controller still holds the whole map.**

The first version promoted every older span that a new one overlapped. Beside one wide span that took quadratic time, which the test with 400,000 spans found.

## Direct routing against an ingress cache
With an ingress cache, a client sends everything to the three caches of its home cell. The loops of a cache divide the other cells among them, so two caches have one connection each
way, and one batch. That is `MaxDirectCells: 1` in `clientcore.Config`, from commit `b96a5f5` on. The variant with 4 ms of delay on both hops was a throwaway patch.

| Setting | Variant | Goodput | Get p50 / p99, ms | Into a cache per second |
| --- | --- | --- | --- | --- |
| [Simulated](fleet-simulation.md), 2,000 clients, 240,000 arrivals/s per cell | Direct, one cell | 99% | 64 / 98 | 51,000 packets, 46 MB |
| | Ingress, 25 cells | 75% | 180 / 343 and rising | 18,000 packets, 72 MB |
| | The same with 4 ms of delay | 74% | 156 / 318 and rising | 19,000 packets, 71 MB |
| Two cells of 4-core machines, 2,000 clients, 240,000 per cell | Direct | 99.96% in two runs | 59 / 430, 57 / 479 | 49 to 51 MB |
| | Ingress | 89%, 93% | 160 / 721, 154 / 688 | 68 to 69 MB |
| The same at 150,000 per cell | Direct | 100% | 29 / 266 | 31 MB |
| | Ingress | 100% | 81 / 219 | 45 MB |

With direct routing, one cell has the connections and packets of any of 25. The simulated ingress rows are the last 150 ms of only 600 ms at that rate. Two cells favour the ingress
cache, which forwards only half of the requests, to three peers. The direct run at 150,000 had a generator without half of its CPU, which explains its p99.

**The ingress cache does save packets, and loses anyway.** Every byte passes a cache's network twice, and bytes were already near their limit.

So routing is direct, up to 128 cells per client. Beyond that the home cell forwards, which bounds a client at 385 connections. A fleet of that size is sized by its disks, and its
caches have a tenth of the load above. A cache of 350 cells then has about 1,830 clients and 2,100 connections with other caches, so **its connections still grow with the fleet.**
