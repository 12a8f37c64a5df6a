# Datagrams on the client edge

## Problem
At 150,000 arrivals/s a client's request and its reply cost a cache about 26 µs, of which a bare C server pays 19 in the
kernel. With 256 clients that send independently, that alone left no room for 25,000 operations per second per core. Between
machines a packet costs more still, and TCP adds a bare acknowledgement to most pairs.

## Options

| Option | Evidence | Chosen |
| --- | --- | --- |
| Clients hold calls for 2 ms to form larger batches | On paper: it takes 40% of the p99 limit, and a connection has only about one call in that time. | no |
| Each client sends everything to one cache, which forwards | On paper: it doubles the batches, but half of the calls take a second hop. | no |
| A TLS record layer of our own | On paper: at most the 5 µs of `crypto/tls`, and none of the kernel's 19. | no |
| Unix sockets | They would help only where client and cache share a machine, as in the benchmark. | no |
| **UDP with `recvmmsg` and `sendmmsg`** | A C program: 9.6 µs per pair against 19.1 ([event-loop.md](event-loop.md)). | yes |

QUIC and DTLS libraries were not measured. QUIC acknowledges packets as TCP does, and the calls need no reliability from the
transport: a get is idempotent, and a write has a request ID.

## Design
The TLS connection stays, and provides authentication, the key, large messages and the way out of any doubt. A datagram is only
a cheaper way to send the same frames. So there is no handshake, fragmentation or congestion control to write: after a loss, traffic
returns to TCP. [The wire format](../internal/net/transport/FORMAT.md#datagrams) has the rules.

- A client has one connected UDP socket per cache. One socket per generator thread would batch the sends of different clients,
  which independent clients cannot do.
- Each loop of a cache has its own socket on the shared port. A classic BPF program steers a datagram by its first byte, so no
  datagram crosses threads.
- The datagrams are encrypted and authenticated, but they are not TLS records. `--no-datagrams` is for sites that need a standard protocol.

## Result
Three alternating runs on a machine of their own, 2 million keys, 220,000 arrivals/s:

| | Server µs per op | Of that in the caches | Get p99 of `cold`, ms |
| --- | --- | --- | --- |
| TCP (`e2079f6`) | 47.3, 46.8, 45.7 | 26.8, 26.7, 26.0 | 16.1, 7.7, 6.6 |
| Datagrams (`b4a03db`, before a rebase) | 43.0, 43.4, 43.1 | 21.9, 22.1, 21.8 | 4.7, 4.6, 5.5 |

In a local run at 150,000 arrivals/s, TCP segments fell from 350,000 to 65,000 per second.

**Wrong guess:** that this would save a fifth of all CPU. It saved 7%. `sendmmsg` on loopback still delivers each
datagram to its receiver, and the pacer spends part of any saving on smaller batches.

Prefetching the connection and cipher state for each batch of received datagrams gained nothing, and was dropped.
[design-review.md](design-review.md) has the faults that a review found.

## Measured again
`main.json` without LIST, on 12 cores of a machine of its own, with the clients switching between the paths within one run:

| Arrivals/s | Cores of the caches' 6: datagrams, TCP | Get p50, ms | Get p99, ms |
| --- | --- | --- | --- |
| 600,000 | 5.05, 5.71 | 1.8, 3.7 | 4.1, 8.0 |
| 850,000 | 5.58, 5.90 | 3.1, 5.9 | 11, 13 |

TCP saturates the loops, which then form larger batches. So it costs 13% more CPU in the caches although it takes twice as long, and misses the
latency limit at a rate that datagrams meet. The protocol stays.

At 100,000 requests/s per loop, `sendmmsg` is 40% of a cache's time, `recvmmsg` 9% and TCP to other nodes 11%. The budgets for clients are 1.6%,
the check of frames 0.7% and the sampling of names 0.3%, which is 1.3% of all servers' CPU together.

Sending the replies from sockets that no poller watches, and without IPv4 IDs, should have saved 3% of a cache by its profile. In three runs that
switched between both ways it saved 0.5%, 2.6% and nothing, which is within the noise. It was reverted.
