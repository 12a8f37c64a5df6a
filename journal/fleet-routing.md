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
