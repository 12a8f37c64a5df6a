# Binding connections to a cluster

## Problem
Only Raft batches, snapshots and heartbeats carried the cluster ID. Range and node IDs are small numbers that every
cluster repeats, so a store of another cluster at a reused address accepted a cache's writes, and a foreign cache served a Go client.

## Options
These were compared by reasoning. None was timed.

| Option | Verdict |
| --- | --- |
| A cluster ID in every message | It costs bytes and a comparison per request, and each new message type can forget it. |
| One certificate authority per cluster | It does nothing for plaintext, or for a cluster recreated with the same certificates. |
| IDs in the handshake | Chosen. A request pays only a cache's test that it has a cluster. |

## Ends without a cluster
Refusing them would be simplest, but `init`, a join and a probe of an empty store need them. Three holes follow from admitting them.

1. Two ends without a cluster connect, and then join different ones. Closing on both sides would cut off the reply to
   `Bootstrap`, so only the dialer closes. The acceptor's case equals a dialer without a cluster, which is permitted anyway.
2. A cache without a cluster held a request until its routes arrived. Closing the connection does not cancel the request,
   which then ran in the cache's cluster. Such a cache now refuses requests.
3. A controller pushes routes before it answers the first heartbeat, so a cache that took its ID from the answer could hold one
   cluster's routes and join another. A cache now chooses before its first heartbeat. Stores and witnesses hold nothing by then, and
   stay free until they have saved an ID, because otherwise empty stores could keep a dead cluster's ID alive among themselves.

The handshake alone also left a restarted cache joining whichever `--join` address answered first. Unanimity would let one
outdated address block every start, so the majority decides. `--cluster-id` covers the case in which only a foreign address answers;
without it the simulation fails (mutant `cluster-id-flag-is-ignored`). The price of the majority is a wait of 1.5 s at a node's start, when
silent addresses could change the result. `Dial` now waits 500 ms for a silent endpoint instead of 100 ms, so that a fast foreign one seldom decides alone.

A cache does not follow a recreated cluster. Its HTTP clients could not tell that their data had been replaced.

## Finding the way back
The Go client resolved its endpoints once. It now does so again after every other failure of its routing connection. The map that it gets
replaces the rule that sent a silent cell's calls to the configured caches, which all clients shared. Replacing the watcher's own
pings with `rpc.Peer` was considered and left out: a new peer per address would lose the growing timeout that busy caches need.

Adding the store's `--join` to the search for the root was not enough. Each call started with the remembered addresses, and a silent one
took most of the call's timeout, every time. Addresses that gave no reply now go last.

## Simulation
The second cluster runs in the same world under other names, and takes over the addresses of stopped nodes. It gets a store's address only
once it is founded, because an empty store at that address rightly counts as a lost disk.
