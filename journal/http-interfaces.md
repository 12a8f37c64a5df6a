# The cost of gRPC and HTTP/JSON

## Problem

Nothing had measured the public interfaces: the benchmark used only the client's asynchronous core.
With `zephyr bench --interface`, LIST through gRPC and JSON was the worst gap. A page of 100 large
records cost the servers 35 to 37 ms of CPU, against under 8 ms through the Go client.

## Causes

1. Connect compresses every response, of any size, if the client accepts gzip. Go's `net/http` and
   Connect's own client do by default. The first suspect had been the JSON encoder alone.
2. A page arrives from the store encoded. The handler decoded it, with a map and several slices for
   each object, and the codec encoded it again by reflection.

## Each change alone

CPU of the handler in µs, with a stub backend and no network: the median of three alternating runs
of 300 calls, on a busy machine. The page has 100 objects with 64 bytes of metadata.

| | gRPC Get | JSON Get | gRPC List | JSON List |
| --- | --- | --- | --- | --- |
| Before | 74 | 91 | 1,082 | 2,061 |
| Without compression | 27 | 36 | 366 | 1,247 |
| And with the page left encoded | | | 26 | 124 |

The binary codec copies the page as the unknown fields of a `ListResponse`. For JSON,
`internal/httpapi/page.go` transcodes it in place of `protojson`, and a property test compares the two.

Whole cluster, `workloads/operations.json`, one run each, server CPU per call in µs:

| | gRPC before | gRPC after | JSON before | JSON after |
| --- | --- | --- | --- | --- |
| Get, small | 1,119 | 843 | 1,253 | 857 |
| List, small | 4,762 | 2,706 | 4,760 | 2,569 |
| List, large | 35,124 | 8,750 | 37,328 | 9,541 |

## A second pass

After the read-path work, the worst gaps were a small Get through gRPC or JSON (1.7 to 1.9 times the Go client's CPU) and a large
page through JSON (2.1 times). All figures are from local runs on a shared host with 6 to 20% steal.

**Runs of requests on one loop.** `Submit` gave each request to the next loop in turn, so at a light load each one woke a parked loop, and
under a heavy one the witness checks were spread over all loops. Now 256 consecutive requests go to one loop. Server CPU per small Get in µs, on 8 CPUs,
two runs each in the order old, new, new, old:

| Gets/s | gRPC before | gRPC after | JSON before | JSON after |
| --- | --- | --- | --- | --- |
| 2,000 | 1,995, 2,045 | 1,830, 1,825 | 1,822, 1,735 | 1,590, 1,648 |
| 8,000 | 624, 629 | 585, 596 | 590, 576 | 550, 544 |

**Escaping eight bytes at a time.** Transcoding a page of 32 objects of 8 KiB took 528, 454 and 396 µs, and then 136, 219 and 149, in
alternating microbenchmarks. A page of 100 small objects stayed at 50 to 75 µs.

The remaining gap has no single cause. In a cache that serves gRPC Gets, the event loops have 25% of the samples, the handler 19%, the Go scheduler and its monitor thread
21%, and the goroutines of `net/http`'s HTTP/2 server the rest. Closing it needs an HTTP/2 server on the event loop.

## Not done

- Compression above a size threshold: the largest pages are where it costs most. A deployment whose
  clients are behind a slow link would need a proxy that compresses.
- A transcoder for Get, Put and Delete. A profile of gRPC Gets had 19% of the cache's samples in
  the Connect handler, and no single large item: system calls had 25%, and the goroutines of
  `net/http`'s HTTP/2 server much of the rest.
