# A gate for floods over gRPC and JSON

[The manual](../docs/overload.md#callers-without-credit) describes the design, and [the performance page](../docs/performance.md#four-times-the-capacity) has its results. [The bug's entry](bugs/http-floods.md) has the earlier attempts. All runs here had every node on one EPYC CPU, with TLS and objects of 64 bytes. Each figure is one run.

## Where the time went

These are shares of one CPU, from `perf` samples of 3 s. The last column had a tenth of the memory for running calls.

| Share of the servers' CPU | Closed loop, 66,000 gets/s | Flood before, Go's `net/http` | Flood with the gate, 175,000 offered |
| --- | --- | --- | --- |
| Reading frames, and refusals | 10% | 15% | 21% |
| Handlers | 47% | 27% | 38% |
| Event loops | 18% | 12% | 17% |
| Scheduler | 16% | 13% | 15% |
| Socket calls | 7% | 7% | 5% |
| Handshakes | 0 | 15% | 0 |

The servers were not the place where a flood waited. With a timeout of 5 s, they served their capacity for 6 to 7 s and then nothing at all: 38,000 gets or 17,000 puts per second fell to 0. Earlier floods of 7.5 s had averaged over that edge, which is why they showed 82%. The excess was behind the limit of 250 streams, in the caller. Go's library then also opens more connections, which caused the handshakes.

| Share of a caller's 13 CPUs, in a flood of gets through `net/http` and Connect | |
| --- | --- |
| Idle, behind its own locks and the collector | 46% |
| Page faults, for the stacks and buffers of waiting calls | 13% |
| Garbage collection | 11% |
| Scheduler | 10% |
| The calls themselves, and the rest | 20% |

That library takes 60 to 150 µs per call, and collapses by itself at about 90,000 calls per second in one process. The servers were then up to 70% idle. So `benchmarks/callers` has a caller that only encodes frames, `grpc-frames`, with the queue and the shared writes of grpc-go. grpc-go itself was not run.

## The bound

A caller that keeps its excess in a queue, first in and first out, has goodput only while the server takes calls as fast as they arrive. Otherwise the queue grows to the timeout, and every call that leaves it is about to expire. The timeout in its header does not show that, because libraries compute it before the wait. A quiet account in the same queue fails like the flood, and the queue outlasts the flood by the timeout.

Draining it in bursts gains nothing: a burst of refusals buys as much time as its calls took to arrive, so at four times the capacity each success still needs three refusals. If a refusal costs r of an answer, the server serves at most (1 - 4r) / (1 - r) of its capacity. So 90% needs r below 0.032, and any goodput needs it below 0.25. Withholding credit, by a stream limit, a window or an unread socket, only moves the excess into that queue. It is right for a caller with a bounded queue, and the server cannot tell the two apart.

| Call | Answer in a closed loop, µs | Least refusal, µs | r | Bound |
| --- | --- | --- | --- | --- |
| gRPC get, from a caller that shares its writes | 15 to 20 | 1.2 | 0.06 to 0.08 | 74 to 81% |
| gRPC put | 54 to 68 | 1.2 | 0.02 | 94% |
| gRPC listing | 110 to 160 | 1.2 | 0.01 | 97% |
| JSON get over HTTP/1.1 | 49 | 12 to 22 | 0.25 to 0.44 | 0 |

The refusals of puts and listings are assumed to equal that of a get. The last one is the share of an answer that its own socket calls take, and the earlier prototype's measurement. HTTP/1.1 has one call per packet, so nothing can be shared. A flood can exceed a bound, because its answers share more packets than those of a closed loop.

Over HTTP/1.1 a put or a listing has a bound above 0, but the cache sees only as many calls as the caller has connections. They look like a closed loop, whose calls it must not refuse. With 1,024 connections, floods of 12 s were served 18% (gets), 27% (puts) and 57% (listings), all of it in the first 7 s. A quiet account with its own connections had no error.

One way around the bound remains: to serve some callers fully and read nothing from the others. It was not built. It fails whole front ends with all their accounts, and callers behind one address cannot be told apart.

## Steps

Gets through `grpc-frames` on 8 connections, for 6 s.

| Change | Served | What limited it |
| --- | --- | --- |
| 65,536 streams. The reader finds the account, and refuses a full flow on arrival. At most 1,024 calls may be unstarted. | 0 to 5% | Handlers piled up behind 16 KiB of output per pass of the run queue. The list of their waits was quadratic, and the budget closed the connections. |
| A handler writes a full buffer itself, and waits are counted in groups | 45% | Thousands of handlers formed a convoy on the connection's mutex, in which the reader got one frame per round. |
| A call counts until it waits for the backend, and again from its reply. The limit is 64. Small responses never wait. | 70%, and no quiet failure | The bound. |
| The newest stream stays out of the map, and one clock reading serves a buffer | Reading fell from 1.5 to 1.2 µs per call. The goodput was within the noise. | |
| A flow whose replies are unread waits apart | Before it, 2 quiet calls in a flood of listings met the connection's memory limit. | |

The paced reads, the shared writes of refusals and the direct use of `hpack.Decoder` were in the first step, and were not measured alone.

**Wrong guess:** that thousands of running calls made each one slower, by cache misses. A tenth of the memory for them changed nothing.

## A cheaper refusal

`BenchmarkRefusal` sends gets that are all refused. Its host's speed varied by a factor of two, so the table has each part's CPU as a share of what the benchmark's own encoder took in the same profile.

| Part of a refusal | Before | After |
| --- | --- | --- |
| Header blocks: an own decoder of whole blocks, without the maps that only an encoder needs | 0.38 | 0.17 |
| Frames: plain ones are parsed in the read buffer, under one lock, without an allocation | 0.32 | 0.07 |
| The stream's record, the gate and the response, unchanged | 0.39 | 0.40 |
| All | 1.08, or 0.90 µs | 0.64 |

Two clusters side by side on a busy host were then served 59 and 75% of their capacity in a flood of 25 s: 22,800 and 26,600 gets per second. Commit 5f1c4090 has both parts.

**Reverted: the own header decoder.** It was 120 lines of protocol code that reads every caller's input, and it saved 0.21 of the 1.08, or about 0.2 µs per refusal. With three refusals for an answer of 15 to 20 µs, that is 3 to 4% of a flood's CPU, by calculation. Its goodput was never measured alone: the comparison above is one run of both parts, and later floods with both were served from 58 to 81%. An independent model-run review against RFC 7541 found no wrong decoding, but no measurement shows a gain that a user would notice. So `hpack.Decoder` decodes the blocks again, and plain frames are still parsed in the read buffer. The floods below and on the performance page ran with the own decoder, and were not repeated.

**Not built:** refusing a call from the bytes of a HEADERS and a DATA frame that are adjacent in the buffer, without a stream's record. `grpc-frames` sends them so, but libraries interleave the frames of concurrent calls, so it would mostly serve the benchmark.

**Wrong guess, again:** that the thousands of running calls make an answer dearer in a flood. Three clusters side by side, without a limit and with memory for 1,024 and 256 calls, were served 50, 49 and 51%. The last halved the quiet tenant's p50 to 95 ms, but would limit a cell with distant stores.

In those short runs, 13 to 19% of the CPU went to the first touch of heap pages, for the first 30 s of a process. That lowers a short flood more than a long one.

## The gate in front of a cluster

The gate's test used a model of a backend, in which 90% of the refusals happen on arrival. `TestFloodThroughTheGateIsServedAtTheCapacityOfACluster` puts it in front of a simulated cluster with slow links. The goodput is 97 to 107% in each second, without a quiet failure. But with ample memory the flow's credit oscillates with a period of 1 s, because it quadruples per round trip while the cache reports no wait. About half of the refusals then come late, from the gate's queue or the cache. That costs nothing where a link is the limit, so the rule is unchanged.

## What stands in the way

Gets miss 90%. A refusal now has a flat profile, and refusals take about 12% of a flood's CPU, which would allow 88%. Two clusters side by side were served 81%, and beside five other floods on a quiet host 58 and 59%, with seconds between 13,000 and 45,000. An answer's cost there follows the load of its neighbours: its top entries in the profile are first accesses to the stream, the stack and the channel of one among thousands of calls.

Those calls also delay the cache's loop. In floods of puts, the slow-request log shows 370 to 510 ms in it, and a quiet account's reads reach the limit of 1 s. The gate's credit does not see that wait. Counting the time from a reply to the end of its handler as one halved the loop's share, in one run each. But it limited the quiet account's flow too, and 6 of its calls were refused instead of none, so it was not kept. The gate would have to charge that wait only to the flows that have most of the running calls.

The paced reads were measured alone, as a candidate for removal. Side by side, gets through `grpc-frames` were served 81% with them and 73% without. Puts through `net/http` had no quiet failure with them, and 34 without, when that caller stalled. Listings did not differ. They stay, and so the count of tuned values has not fallen.

Without a goroutine for each call, an answer would cost about a third, by estimate. That serves far more calls, but raises r to 0.2. It is the better next step for the product, and the worse one for this ratio.

## The wait in the run queue

The quiet failures beside puts were traced with `grpc-frames` and 8 connections, on a shared Xeon host. All nodes had one CPU, of which busy loops took about 43% in the rows marked slow. A flood's call then spent 280 to 320 ms in the backend, with a queue wait of about 0: its time went to run queues, which no grant shows. The cache answered thousands of calls at once, and no call could start until they had all run. Quiet calls were refused in the gate meanwhile, or timed out in the cache.

| Attempt | Quiet failures, slow | Why |
| --- | --- | --- |
| None | 13 | |
| Replies wait in a list while 64 calls need a CPU, and pass before new calls | 1 and 12 | The loop runs sooner, but as many calls run, and the gate starts none while the list drains. |
| Replies wait in the gate's queue, and that wait counts against their flow | 31 | The first reply of each burst has no wait, so the flow's limit probably never fell. |
| The length of the whole burst counts, for each call of a heavy account that has met it | 0, 0 | In a model the CPU was then idle for up to 19% of the time. |
| The same, only for the calls that were running during the burst. Calls that had waited in the gate through it had been charged too. | 0, 0 | Chosen. The model serves 98%. |

These are floods of puts for 20 s, with both builds side by side and their CPUs swapped between rows.

| Servers | Served per second: before, after | Quiet failures | Quiet p50, ms |
| --- | --- | --- | --- |
| Slow | 15,900, 17,200 | 3, 0 | 327, 259 |
| A whole CPU | 29,700, 31,700 | 6, 0 | 166, 125 |
| Slow | 15,800, 15,700 | 30, 0 | 403, 260 |

That is 84 to 91% of each run's capacity, and was 77 to 97%, so puts still miss 90% on this host. With the last attempt but one, floods of gets were served 49 and 62%, against 50 and 52%. Their bound stands. The callers with `net/http` could not be measured, because three CPUs let them offer only 1.3 to 2.3 times the capacity.
