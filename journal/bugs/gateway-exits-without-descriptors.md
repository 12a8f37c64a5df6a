# The gateway exited when it ran out of file descriptors

**Found by** an independent model-run test of the clients and the gateway.

**Symptom.** With a hard limit of 4,096 open files, about 2,060 slow downloads or 4,096 idle sockets ended the process with `accept4: too many open files`.

**Cause.** The limit of 4,096 connections ignored the limit on files, so no connection was evicted in time. versitygw and fasthttp stop at the first failed accept.

**Fix.** Connections may number three eighths of the file limit, over all addresses on which the gateway listens. A failed accept is retried. The nodes' two ports already did both.

**Cost.** Below about 11,000 files a gateway keeps fewer connections: about 1,500 with a limit of 4,096.

**Tests.** `TestIdleConnectionsLeaveDescriptorsForBlobs`, `TestGatewayServesAgainAfterAFailedAccept`.
