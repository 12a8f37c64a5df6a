# One client for a machine: the proxy

## Problem
One cell of six machines took 240,000 operations per second from 125 generator machines. With one client on each, it had no errors and a get p50 / p99 of 36 / 82 ms. With 2,000 clients on the same machines it had 3.9% errors and 190 / 983 ms. The servers and the load were the same, so the cause was the number of senders: nearly each request had its own packet.

## Options
| Option | Result |
| --- | --- |
| An ingress tier, or a grid of caches | They helped a probe without the product, but double the packets of a real fleet. Not built. |
| A proxy that imitates a cache, with an unchanged client in front of it | Rejected without measuring. Two layers would each hedge, retry and time out after 0.9 s, and the proxy would never learn the caller's deadline. |
| **A proxy that runs the client's core, behind clients that make one attempt** | Chosen. The proxy's reply is final, and only the loss of the proxy makes a client go to the caches. |
| Bypass a proxy after its errors too | Rejected. The errors of an overloaded cluster would open thousands of connections to it. |
| The node's certificate for the proxy | Rejected. Each front end's machine would hold a key that can send Raft messages. |
| A fourth role in the handshake | Rejected. A cache of version 4 would refuse it. The certificate has `OU=client` for the caches, and `OU=proxy` for its callers. |

The proxy has no code for single calls. That needed one more column in the method table: where a write keeps its request ID. Without it the proxy's own retry of a JSON put would have got a new ID at each cache, and could have applied twice.

## Gain
In [the simulated fleet](fleet-shapes.md), at a twelfth of the size, with 2,000 clients on 125 machines, before the other changes of that entry:

| Clients | Get p50 / p99, ms | Packets that a cache receives per second |
| --- | --- | --- |
| Direct | 160 / 260 | 6,372 |
| Behind proxies, three seeds | 21 to 22 / 68 to 69 | 4,924 to 5,064 |
| One per machine, for comparison | 21 / 102 | 5,193 |

With those changes, one of ten proxies was killed and one paused. No call failed, and the p99 of the next 3 s was 218 ms. [The runs between real machines](fleet-runs.md) came later.

## Cost
`bench --local` with `main.json`, 16 clients, 2 CPUs for the servers and 2 for the generator and its proxy. Three alternating runs of 4 s at 20,000 arrivals per second, in µs per operation:

| | Generator | Proxy | Servers |
| --- | --- | --- | --- |
| Direct | 15.4 to 16.5 | | 59.7 to 60.4 |
| Through the proxy | 17.8 to 18.8 | 22.8 to 23.8 | 68.1 to 70.7 |

At 80,000 the proxy took 10.4 µs, in one run. The expectation was that the servers would save CPU even here, and they lost 14%. The probable cause is that a cache paces its intake only when several connections share a read, so one proxy gets no pacing. That was not tested.
