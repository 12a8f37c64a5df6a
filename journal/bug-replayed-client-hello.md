# Replayed ClientHellos kept nodes from connecting

Found by reading the fix of [the lockout by one-byte sockets](bug-connection-lockout.md), and then shown on real processes.

## How it showed

6,000 sockets per store sent one recorded ClientHello each, from the address of a cache, and connected again when they were closed. The cache restarted, and served nothing for the 60 s of the run.

## Cause

A store answered about 950 of them per second, so its accept queue of 4,096 held each connection for 4 s. A starting node waits 1.5 s for a store.

## Fix

Once an address has stalled a whole budget of handshakes without finishing one, its connections no longer wait for a slot: without a free one they are closed at once. The queue stays short, a refused dialer tries again, and an attempt that gets a slot has the full stall timeout. The stalls of addresses that have left count for all, so that changing the address does not help.

The cache now served after 9 and 23 s, and after 1 and 12 s under a flood from 60,000 addresses. The three flooding processes shared four CPUs with the cluster. A node's chance is its share of the attempts, and no rule can raise that, because a ClientHello carries no credential.

A starting node also closed its first connections after each probe of 1.5 s, so it never joined while handshakes took longer. It now keeps them until it has found its cluster.

## Still open

Under a faster flood of 6,000 sockets per store, on three CPUs for everything, a restarted cache served after 21 to 28 s if the flood had its address, and after 8 to 36 s if it had 60,000 others. Before it kept its connections, those were 41 to 48 s and 11 to 18 s, so that change shows no clear gain here. Each figure is of three restarts.

A store answers about 1,100 ClientHellos per second, and cannot tell a node's from the rest. With N sockets in the flood, each connection therefore takes about N / 1,100 seconds, whether it waits in a queue or is refused and tries again. A starting node needs three or four in a row. Only a credential in the first packet, or a port that the flood cannot reach, would change that. The first needs a secret that all nodes share, which an external authority does not give them. A firewall in front of the native port is the second.

Exempting the addresses of known nodes was not built. It helps neither a new node nor one whose address floods, and the kernel's queue, which delays and drops attempts, comes before any such rule.

`TestKnownBugFloodOfHandshakesHasNodesAtItsAddressRefused` shows the refusals.

## Wrong guesses

The first fix counted such a connection's time in the queue as a stall, which left a real handshake no time. The second answered one ClientHello at a time and evicted the oldest. Both still answered every connection, so the queue stayed full. Recognizing a repeated ClientHello by its random bytes was rejected, because a sender can change them at no cost.

## Cost

A node whose own address floods, or that dials during a flood from many addresses, sees closed connections until an attempt gets a slot.

## Tests

`TestFloodOfStalledHandshakesIsRefusedWithoutWaiting`. It replaces the test of the first fix, and also requires that no flood evicts a real handshake. `member.TestStartingNodeFindsClusterOverHandshakesThatOutlastAProbe`.
