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
`httpapi/transcode.go` transcodes it in place of `protojson`, and a property test compares the two.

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

## A third pass: 1,024 callers

Server CPU per small Get in µs, with 1,024 callers in a closed loop over TLS, on a shared machine. HTTP/2 has 16 connections unless stated, and HTTP/1.1
one for each caller. Each row is a comparison of its own, because other changes landed in between.

| Change | gRPC | JSON over HTTP/2 | JSON over HTTP/1.1 |
| --- | --- | --- | --- |
| Objects stay encoded in all responses | within the noise | | 94.5 to 95.7; the encoding fell from 12 to 6% of the profile |
| `net/h2server` instead of the HTTP/2 server of `net/http` | 95 to 49; with 256 connections 123 to 62; with 1,024, 117 to 98 | 67 after | |
| Runnable handlers post their requests to the loop together | 60.5 to 44.1; no gain with 256 connections | 86 to 62 | 109 to 88 |
| All, in alternating runs on 8 CPUs | 119, 115 to 56, 47 | | 102, 85 to 83, 68 |

**HTTP/2.** `net/http` passes each of a call's five frames through the connection's goroutine, waits for the result, and starts a goroutine for each write.
- Yielding before a socket write, or buffering writes below TLS, gained nothing with 16 connections (95, 97, 102) and lost with 1,024.
- grpc-go would need whole connections. But one connection may carry gRPC, JSON and admin calls, as a proxy's does, so the first request cannot choose the server.
  It was not measured.
- Chosen: the state of streams and flow control on top of the framer and HPACK of `golang.org/x/net`. The handlers, Connect and the budgets are unchanged. The price is 900 lines
  of protocol code. `h2spec` passed 138 of 145 cases, against 137 for `net/http`. The limit on open streams has been fixed since. Of the other six, three send frames on closed
  streams, which are ignored, two are about priorities, and one has a bad preface. Without the call of `h2server.Install`, `net/http` serves HTTP/2 again.

**Posting together.** A loop has priority over the handlers, so each request woke it and had its own round of witness checks: 12 to 19 µs in other nodes, and now 5 to 7.

After the second row, on 6 CPUs with one for each cache, in µs of all servers, one run each. Pages have 32 callers, and large puts 256. The large objects compress well, and large puts
are throttled by the stores.

| | Go client | gRPC | JSON over HTTP/2 | JSON over HTTP/1.1 |
| --- | --- | --- | --- | --- |
| Get, small | 3.8 | 73 | 84 | 88 |
| Get, 8 KiB | 12 | 87 | 96 | 103 |
| Put, small | 18 | 106 | 137 | 118 |
| Put, 8 KiB | 740 | 446 | 480 | 393 |
| List, small | 278 | 437 | 612 | 655 |
| List, 8 KiB | 381 | 1,260 | 1,220 | 1,206 |

## A fourth pass: without net/http and Connect

In a cache that served JSON gets, the handler chain with Connect had 28% of the samples, and `net/http` about 20% around it. Another 23% was the
first touch of the heap, which earlier figures include. `benchmarks/callers` now warms the heaps first.

| Option | Outcome |
| --- | --- |
| HTTP on the event loops | Not built. It needs a second HTTP/2 server, and a way to pass a TLS session to `net/http` for the other paths. |
| fasthttp for HTTP/1.1 | Not measured. It would take over whole connections, and by default reads a body before a budget can refuse it. |
| A handler that declines everything unusual (`net/unary`) | Chosen. HTTP/2 falls back for each stream, and HTTP/1.1 hands the connection to `net/http` for good. The price is about 900 lines, which repeat Connect's rules for plain unary calls. A test compares both paths, and two fuzz tests compare the parsers with the libraries'. |

Server µs per small Get with 1,024 callers, on 12 CPUs of an otherwise idle 32-CPU guest. The first row alternated with the others, in two series of runs.

| Build | gRPC, 32 connections | gRPC, 1,024 connections | JSON over HTTP/1.1 |
| --- | --- | --- | --- |
| Before (`71124af`), six runs | 70 to 81 | 94 to 121 | 105 to 117 |
| The direct handler | 60.9, 56.5, 59.2 | 84.9, 83.0, 88.1 | 81.0, 82.2, 82.4 |
| And submissions paced by up to 1 ms | 54.6, 49.1, 50.7 | | 69.7, 65.6, 70.4 |
| And 1.5 ms, with the small changes below (`c241607`) | 44.2, 44.4, 64.3 | 61.1, 65.9, 62.4 | 55.1, 56.5, 58.8 |

The run with 64.3 came directly after the puts and deletes of another interface, so it probably includes the stores' merges.

- **Small changes**, not measured alone. Each was 2 to 5% of the profile: a timer and a channel for each call, `protojson` for a get, the socket's deadlines, and
  a list element for each wait. Also, a connection's only HTTP/2 response no longer wakes the writer.
- **Pacing** gains where the cache has idle CPUs. A saturated cache forms batches by itself: the same build took 34 µs on 4 CPUs and 75 on 8.
  It costs a few callers latency. On one connection, 16 callers fell from 16,000 to 12,700 gets per second, 64 rose from 16,800 to 20,900, and one was unchanged.
- **What remains.** System calls are 47% of a JSON get. A quarter of that is an acknowledgement that the kernel sends during `read`, probably because Go's client sends
  the head and the body as two segments. With a connection for each call, 30 µs is out of reach on this machine.

### Pages of large objects

They were the worst gap. With 1,024 callers listing objects of 8 KiB, gRPC calls ended with a broken connection. Each reply reserved three copies of 256 KiB
while the client read it, which nearly fills the budget, and a low budget closes blocked connections. A direct call now reserves only the encoded reply, and the error has not recurred.

- Encoding those objects as pages was 42% of the servers' CPU, at four objects per page. A store now sends a value of 2 KiB or more as it is. Through the Go client, in one run each,
  a page fell from 857 to 782 µs with 64 callers, and from 1,687 to 1,269 with 1,024. gRPC did not gain with 64 callers (1,869 and 1,951).
- A full HTTP/2 frame was 9 bytes larger than a TLS record, and so took two writes. Frames now fit. This was not measured alone.
- I expected the copies of a page to matter, but allocation was only 5%.
- 1,024 callers of such pages still overload 4 CPUs: gRPC served 820 pages per second, against 1,940 with 64 callers, and 38% of the calls had to be retried.

### Where the two paths differed

About 110 raw requests, plus slow readers, went to builds with and without the direct handler. Roles and the guards agreed. These did not, and are fixed:

- A direct `List` did not reserve the expansion of its page. With 600 connections that read no replies, a cache of 200 MiB peaked at 280 MiB in one run.
  Now it peaks at 113 to 134 MiB in three, against 100 to 117 without the direct handler.
- A line end after a body made the next HTTP/1.1 request fail, and only a connection's first request had the header timeout.
- An HTTP/2 connection never timed out while a handler was blocked in writing its only response.

On both paths grpc-go ignored its retry policy, because an error came as headers and then trailers. The direct handler now sends one frame.

## Batch

Server µs per get in a `Batch` of 100, with all nodes on one shared CPU, in one run each:

| | gRPC, 64 bytes | JSON, 64 bytes | gRPC, 8 KiB | JSON, 8 KiB |
| --- | --- | --- | --- | --- |
| Before | 8.2 | 13.1 | 39.9 | 50.0 |
| After | 6.6 | 8.8 | 32.3 | 39.3 |

The second run was on a slower machine: its single gets took 17 to 50% longer. The changes were timed only together. Their shares of the first profile were:

| Change | µs per get before |
| --- | --- |
| Generated code decodes a binary batch, instead of reflection | 1.0 |
| A small reader decodes JSON that has only buckets and keys, instead of `protojson` and a second pass for nulls | 3.7 |
| The loop copies a value into shared memory and signals once, instead of cloning, encoding and sending each reply over a channel | 0.8 on the loop, and 0.4 in the handler |
| The direct handler serves it | 0.5 for JSON. A batch also handed its HTTP/1.1 connection to `net/http` for good. |

A batch also counted as 100 callers, so the cache paced a lone caller of batches by 1.5 ms. It now counts as one.

## The own servers against net/http and grpc-go

Three alternating runs with 1,024 callers, 32 clients and 4 server CPUs of a Xeon, in server µs per get of a small object. A throwaway patch selected the server. grpc-go 1.82 had 1,024 stream
workers, a codec that passes bytes, and no budgets. All variants called the same service.

| Server | gRPC alone | JSON over HTTP/1.1 alone | gRPC in a `Batch` | JSON in a `Batch` |
| --- | --- | --- | --- | --- |
| `h2server` and `h1server` | 36.8, 32.9, 36.9 | 38.2, 37.4, 40.4 | 4.4, 4.1, 4.1 | 5.8, 5.4, 5.7 |
| `net/http` and Connect | 102.9, 110.2, 119.5 | 67.3, 70.6, 72.6 | 5.2, 5.6, 5.5 | 6.7, 6.0, 5.9 |
| grpc-go | 38.6, 37.7, 38.9 | | 4.1, 4.3, 4.2 | |

**Both stay.** A front end usually has one key per request and nothing to batch it with, and `net/http` would need 3 times the CPU for gRPC, and 1.8 times for JSON. In a batch the server does not matter.

grpc-go is as fast as `h2server`, within 10%. But it takes whole connections, and only gRPC. JSON and Connect over HTTP/2, which curl and Go's client choose under TLS, would fall back to `net/http`, as would
any connection of a load balancer that carries both. It also has no way to charge a stream's buffers to the node's memory budget, or to [refuse a call before it has a goroutine](http-gate.md).

## Not done

- One-frame gRPC errors from Connect. Compressed calls and those of the garbage queue are still not retried by a gRPC retry policy.
- Compression above a size threshold: the largest pages are where it costs most. A deployment whose
  clients are behind a slow link would need a proxy that compresses.
- Returning an HTTP/1.1 connection from `net/http`. After one other request, such as `/discovery`, its calls cost as much as before.
