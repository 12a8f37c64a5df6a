# Floods of gRPC and JSON calls keep the goodput low

**Found by** the fleet simulation, as a remainder of [the saturated caches](saturated-caches.md), and then shown on real processes. **It is fixed** for HTTP/2 by [a gate](../http-gate.md), whose entry also shows why HTTP/1.1 cannot follow. The rest of this entry predates that.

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

## Protecting other accounts

These runs had all nodes on one CPU of a Xeon, and `benchmarks/callers --overload` with gRPC on 12 or 13. That process is saturated during a flood, so its quiet tenant also waits for its own CPU. Each figure is one run.

| Change | Before | After |
| --- | --- | --- |
| Paused readers wait outside the run queue, and take turns. With a thousand connections, each pass through that queue had lasted over 100 ms by estimate, and a call needs several. | Quiet failures in floods of gets: 100. Of puts: 288, 133. | Gets: 0 in four runs. Puts: 268, 0, 5, 0, 0, 92. |
| A handler grows its stack once, at its start. Copying stacks was 11% of a flood of puts. | 58.4, 56.9 µs per put in a closed loop | 56.0, 54.4. Gets are unchanged. |
| The pages of one account have a share of the memory budget. Each of many connections held little, so a quiet account's page was refused like theirs. | A flood of listings: 25 and 34% served, with 168 and 181 quiet failures. With the two changes above, 77% and 71. | 50, 57 and 61% served, without a quiet failure. |

**A backlog outlasts the flood.** After 7.5 s of puts, 274 connections had 19 MB unread, 250 calls each, and the cache executed those for 12 s although all had been cancelled. Each reset follows its call in the socket.

**Failed: reading ahead.** A reader that had paused for 250 ms took all 250 streams at once, and so saw their resets. The backlog was gone after 6 s. But those bursts made the run queue long again: a flood of puts
was 3% served instead of 50%, and 313 quiet calls failed. The commit "Read ahead on a connection that has been paused for long" has it. A queue of unstarted streams per connection would avoid the bursts, but
reading alone takes a quarter of a get's CPU, so the bound above would apply in full.

No policy of the cache helps a caller whose own queue is first in, first out and has reached the timeout: it sends only calls that are about to expire.
