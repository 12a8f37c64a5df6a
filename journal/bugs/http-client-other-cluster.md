# A JSON or gRPC client reached another cluster

Found by reading the journal, and shown by an independent model-run test of the clients.

## How it showed

Another cluster's cache took over an address. A running Python client missed its acknowledged object, and its next put went into the other cluster.

## Cause

Only the native handshake carried a cluster ID.

## Fix

A request may have the header `Zephyr-Cluster-Id`, and a cache of another cluster answers `unavailable`. `failed_precondition` would be mistaken for a failed condition. The Python client reads the ID from `/discovery` before its first call, and the commands have `--cluster-id`.

## What remains

A client that sends no header is served by whichever cluster has the address. So is a new node or Go client without an ID whose addresses all lead to a foreign cluster. Its inputs are then the same as those of a process that is meant for that cluster, so no rule can tell the two apart. Only `--cluster-id`, `Config.ClusterID` or a separate certificate authority supplies the missing information.

The same holds if only one address answers and that one is foreign. The process sees exactly what it sees when that address is its own cluster's and the others are down, so it either joins in both cases or in neither. Requiring most of the listed addresses was considered as the default. A client with two endpoints could then not start after the loss of one cache, and a cache that restarts in an outage could not run `status` or `remove`. It would still join a cluster that had most of the addresses. Requiring the ID is the only safe rule, and no node can know it before `init`. Stores and witnesses save it when they first join, so only that join is exposed for them.

## Cost

One more request when a Python client starts.

## Tests

`TestHTTPClientsBindToTheirCluster`.
