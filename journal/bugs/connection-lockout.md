# One sender could hold all connections

Found by independent model-run tests of the clients and of the S3 gateway.

## How it showed

Sockets without a certificate that sent one byte kept a cache from reaching its stores for 60 s. One client with 1,500 nearly idle connections kept all others and `/healthz` out of a cache. 4,096 silent connections locked the gateway.

## Cause

Only a socket that had sent nothing was charged for its time in the accept queue, so the queue drained at one slot per 250 ms. A client's connection could be displaced only after a second without a request. The gateway had a limit and no way to displace anything.

## Fix

Queue time counts unless the first TLS record is complete. A [replayed ClientHello](replayed-client-hello.md) needs another rule.

At a cache's limit, the address with the most connections yields one if it has over 64. Clients can share an address, so it also yields to itself, but then only a connection without a request. Probes are served beyond the limit.

The gateway closes the connection that has been without an authenticated request for longest. A timeout alone would not stop a sender that reconnects.

## Cost

An address with more connections than a cache admits now sees idle ones closed, where it used to get `resource_exhausted` on new ones.

## Tests

`TestQueueTimeCountsUntilTheFirstRecordIsComplete`, `TestSourceWithMostConnectionsLocksNobodyOut`, `TestProbeIsServedBeyondTheConnectionLimit`, `TestUnauthenticatedConnectionsDisplaceNoClient`.
