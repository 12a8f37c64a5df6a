# TLS handshakes starved the event loops of a cache

**Found by** a model-run attempt to show [the cold start near the capacity](overload-observations.md#loads-near-the-capacity) on real processes. **It is open:** its fix was reverted.

## How it showed

Two caches shared one CPU with four busy loops. 1,000 Go clients started at once and offered 7,000 calls per second, from other CPUs. Nearly no call succeeded for over 20 s.

## Cause

A listener accepted connections until its hundreds of handshake slots were full, and started a goroutine for each. An event loop waits in the same run queue, so it ran only once for each round of them. Clients that had finished their handshake got no reply for seconds, closed the connection and dialed again. In one run, 2,000 peers did so 6,674 times. The wait in the run queue is inferred from the effect of the fix, and was not traced.

## The reverted fix

In 74b5e26, `Budget.Accept` yields the processor before it returns a connection with a complete TLS record. A backlog thus stays in the kernel's queue. Plaintext connections, stalled sockets and refusals cause no yield.

These are the failed calls of the first 30 s, with one figure for each run:

| Code | Failed | Errors ended after |
| --- | --- | --- |
| Before | 93% | Not within the run; after 27 s in another |
| With the fix | 3.3% | 10 s |
| A yield before every connection | 1.7%; 4.6% | 8; 11 s |
| A yield after every eighth handshake, on the native port only | 59% | Not within the run |
| No yield, and clients wait 8 s for the first reply after a handshake | 99.8% | Not within the run |

With two busy loops, 1,500 clients and 16,000 calls per second, 38% and 100% of the calls failed from 20 to 30 s before the fix, and none with it.

## Wrong guesses

The simulation pointed to the clients' retries and hedges. It has no run queue, and its remedy left all calls failing on real processes. A yield on the native port alone let the discoveries on the HTTP port starve the native handshakes.

## Cost

None remains. With the fix, on a node without spare CPU, connected clients come before new ones. While all processors are busy, a port starts one handshake for each round of the run queue, in which a busy loop takes up to 8 ms. Health probes under TLS and other nodes wait in the same queue, and [a flood of handshakes](replayed-client-hello.md) is then detected later or not at all. Such a flood was not run. Beside 1,500 JSON callers that saturated a cache, probes took at most 0.18 s instead of 0.14 s, and 300 new Go clients needed 2.8 and 3.2 s instead of 1.4 s.

These are the seconds until the last of 2,000 clients had a reply, from a whole cluster on one CPU. All got one in every run.

| Clients | Before | With a yield before every connection |
| --- | --- | --- |
| Go clients with one put each | 7.4; 6.3; 6.1 | 9.2; 9.8; 10.5, and 8.4 with the fix |
| JSON callers that keep the cache saturated | 2.4; 2.0 | 2.9; 7.3 |

## Why it was reverted

An independent model-run test saturated a cache on one CPU with 200 callers of listings, and asked `/readyz` over 250 new TLS connections per second. With the fix, 2,066 and 1,474 of 3,000 got no answer within 5 s. Without it, all were answered within 0.7 s. One account's load could thus keep others from connecting, and fail the health probes. A fix must give both the handshakes and the loops a share of the CPU, however long a round of the run queue takes.

## Test

`budget.TestKnownBugBacklogOfTLSHandshakesFillsTheRunQueue` shows the cause, but not the outage.

**Later.** Fixed: handshakes get a share of the CPU time. [The design that replaced the limiters](../admission.md) has the measurements.
