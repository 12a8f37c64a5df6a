# Floods of gRPC and JSON calls keep the goodput low

**Found by** the fleet simulation, as a remainder of [the saturated caches](saturated-caches.md), and then shown on real processes. **It is open.**

**Symptom.** One cache with TLS had a sixth of a CPU, under `nice` beside a busy loop. grpc-go and net/http offered gets of missing keys at a fixed rate, with a deadline of 1 s. The capacity is what 256 sequential gRPC callers, or 64 JSON callers, got just before: 2,900 to 5,500 per second, and 1,760. The table has the goodput of a flood of 10 s as a share of that, over 1, 8 and 32 connections. Each figure is one run on a busy host, and the capacity is an underestimate.

| gRPC | Twice the capacity | Four times |
| --- | --- | --- |
| Unchanged | 146%, 59%, 5% | 28%, 14%, 3% |
| No limit on streams | not run | 9%, 4%, 2% |
| No limit on streams, and the reader refuses calls beyond 512 from their headers | 75%, 106%, 128% | 49%, 38%, 42%; in a second run 8%, 44%, 19% |

In that second run the generator needed most of its CPU. JSON at four times the capacity got nothing after the first 2 s, over 64 connections and over any number. A quiet account on its own connection lost 27 to 60% of its calls in unchanged runs with 8 to 64 flooding connections.

**Cause.** A refusal needs a goroutine, the decoded request and an encoded error, as an answer does. So the excess waits: in the client, behind its 250 streams or its pool of connections, and in the sockets. Those queues are served in order, so every call arrives shortly before its deadline. An HTTP/1.1 client also closes its connection at a timeout, and the next call costs a handshake.

**The bound.** If a refusal costs r of an answer, a cache at four times its capacity serves at most (1 - 4r) / (1 - r) of it, so 70% needs r of at most 0.09. These are the cache's CPU per call, in three runs each. The refusals came from a prototype that read only the headers and sent a constant.

| Interface | Answer, µs | Cheapest refusal, µs | r of the medians | Bound |
| --- | --- | --- | --- | --- |
| gRPC | 32.0, 25.5, 26.2 | 6.6, 2.6, 3.5 | 0.13 | 54% |
| JSON over HTTP/1.1 | 64.2, 64.9, 57.9 | 28.9, 26.2, 28.4 | 0.44 | nothing from 2.3 times the capacity on |

**Why the prototype was not kept.** It does end the collapse of gRPC at twice the capacity. But the account is in the body, so it refused the quiet account too, 22 to 134 of 850 calls. Its constant of 512 would also refuse calls that only wait for a disk or an election, and sequential callers that are served today. A version that decodes the account in the reader and derives its limit from the delay is the next thing to try. It would raise r, so it can help below four times the capacity, and not for JSON.

**Cost.** None, because nothing has changed.

**Test.** `fleet.TestKnownBugCallersWithoutALimitKeepGoodputLow`, whose simulated callers use the native protocol without its limit.

**Later.** A connection is no longer read while its calls wait for a CPU, which protects other connections. The flood's own goodput is still open. [The design that replaced the limiters](../admission.md) has the measurements.
