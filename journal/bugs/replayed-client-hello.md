# Replayed ClientHellos kept nodes from connecting

Found by reading the fix of [the lockout by one-byte sockets](connection-lockout.md), and then shown on real processes.

## How it showed

6,000 sockets per store sent one recorded ClientHello each, from the address of a cache, and connected again when they were closed. The cache restarted, and served nothing for the 60 s of the run.

## Cause

A store answered about 950 of them per second, so its accept queue of 4,096 held each connection for 4 s. A starting node waits 1.5 s for a store.

## Fix

Once an address has stalled a whole budget of handshakes without finishing one, its connections no longer wait for a slot: without a free one they are closed at once. The queue stays short, a refused dialer tries again, and an attempt that gets a slot has the full stall timeout. The stalls of addresses that have left count for all, so that changing the address does not help.

The cache now served after 9 and 23 s, and after 1 and 12 s under a flood from 60,000 addresses. The three flooding processes shared four CPUs with the cluster.

A starting node also closed its first connections after each probe of 1.5 s, so it never joined while handshakes took longer. It now keeps them until it has found its cluster.

## Second fix

A faster flood still kept a restarted cache from serving for 8 to 36 s. That had two causes. A node's attempt was refused like any other. And a store that is short of CPU answers so slowly that it can always evict a stalled handshake, so it refused little, and its queue outlasted the dialer's 5 s.

- A node's ClientHello now has a token among its ALPN names: an HMAC of its socket's address and port, keyed by the first certificate of `ca.crt`. A connection with that token is never refused as part of a flood. A recorded token fits no other socket, so the check needs neither a clock nor state. It grants only a slot, and the certificate still authenticates.
- A flood's connection that has waited 500 ms in the kernel's queue is closed unanswered. An eighth of the slots is exempt from that, because only a finished handshake ends the refusals, and redialing clients could otherwise keep themselves out for good.

These are the seconds until a restarted cache served a write. The cluster and three flooding processes shared two CPUs.

| Sockets per store, and its memory | Before | After |
| --- | --- | --- |
| 6,000 from the cache's address, 256 MiB | over 20, three times | 3.4, 3.7, 2.7 |
| 6,000 from 60,000 addresses, 256 MiB | not run | 3.3, 3.3, 3.6 |
| 6,000 from the cache's address, 1 GiB | not run | 9.2, 3.3, 3.7 |
| 1,000 from the cache's address, 64 MiB | not run | 1.3, 0.8, 0.8 |

The first restart began 4 s into the flood. A store with more slots needs longer to detect it.

## What the second fix left open

The token does not help against a sender that has `ca.crt`, which may be public. It is invalid behind a proxy or source NAT, and between nodes whose `ca.crt` start with different certificates. In those cases a node's chance is its share of the attempts, as a client's is. A signature of the node's key would cover the first case, but was not built: the accepting goroutine would verify certificate chains that anybody can send. A firewall in front of the native port covers all.

## Third fix

The token is now a random nonce with its HMAC, which a listener accepts once. So it is valid behind a proxy or NAT, and Go clients send it too. A listener remembers at least 8,192 nonces, and a recorded token passes once per that many dials. During an upgrade, the tokens of the two releases do not match.

A listener with an empty queue refused connections before their token had arrived. It now sets `TCP_DEFER_ACCEPT`, only during a flood. It also closes connections that have waited for 4.5 s: with a queue longer than the dialers' timeout of 5 s, it would otherwise answer only those that are about to leave. Both follow from reasoning, and were not measured alone.

`TestFloodOfHandshakesRefusesNoNodeOrClientAtItsAddress` replays a ClientHello with a valid token on real sockets, and requires that a node and two clients behind a relay connect at their first attempt. The floods of thousands of sockets above were not repeated. A sender with `ca.crt`, and callers of the HTTP port, remain limits in the guarantees.

## Wrong guesses

The first fix counted such a connection's time in the queue as a stall, which left a real handshake no time. The second answered one ClientHello at a time and evicted the oldest. Both still answered every connection, so the queue stayed full. Recognizing a repeated ClientHello by its random bytes was rejected, because a sender can change them at no cost.

With the token and `TCP_DEFER_ACCEPT`, but no limit on the queue time, the cache served nothing for 30 s, because the queue comes before its check. With a token's handshake counted as the end of the flood, and all unused slots given out, stores of 1 GiB still took 15 s and more. That socket option would keep a connection from being refused before its token arrives. It was dropped, because it also delays the eviction of silent sockets, and that race needs an empty queue, where a redial is fast.

## Cost

A dialer without a token whose own address floods, or that dials during a flood from many addresses, sees closed connections until an attempt gets a slot. A node's ClientHello is 65 bytes longer, and each native connection with TLS costs the acceptor one more system call and an HMAC.

## Tests

`TestFloodOfStalledHandshakesIsRefusedWithoutWaiting`. It replaces the test of the first fix, and also requires that no flood evicts a real handshake. `member.TestStartingNodeFindsClusterOverHandshakesThatOutlastAProbe`, `transport.TestOnlyTheSocketOfANodeHasItsToken`, `transport.TestLongQueueOfAFloodIsRefusedExceptForNodes`.

## Independent checks of the queue limit

With 6,000 flooding sockets per store, a model-run test saw five restarted caches serve after 2.6 to 4.9 s. Another dialed 2,000 Go clients at once at a cache that was paused 80% of the time. Of those, 55, 173, 329 and 98 completed a put, against 242, 421, 562 and 78 on a build without the limit and several other fixes. With 1,000 clients all succeeded in both.

Alternating runs then isolated the limit, with a cluster on one CPU and a cache of 256 MiB. These are the clients, of 2,000, that completed a put:

| Build | Cache not paused | Paused 80% of the time |
| --- | --- | --- |
| 07d79ff, with its own client | 1,926; 1,813 | 385; 347 |
| 3fe7b7f | All, in five runs | 225; 404; 304; 317; 591 |
| The same without the limit | All, in five runs | 375; 770; 229; 230; 347 |

So no regression shows. In the last three runs of the second row, a build counted the limit's refusals. There were none without the pauses, and 0, 788 and 456 with them. Honest clients can thus be taken for a flood by a starved cache, but those runs were no worse than the others.
