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

## Cost

One more request when a Python client starts.

## Tests

`TestHTTPClientsBindToTheirCluster`.
