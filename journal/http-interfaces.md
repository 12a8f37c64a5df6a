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

## Not done

- Compression above a size threshold: the largest pages are where it costs most. A deployment whose
  clients are behind a slow link would need a proxy that compresses.
- A transcoder for Get, Put and Delete. A profile of gRPC Gets had 19% of the cache's samples in
  the Connect handler, and no single large item: system calls had 25%, and the goroutines of
  `net/http`'s HTTP/2 server much of the rest.
