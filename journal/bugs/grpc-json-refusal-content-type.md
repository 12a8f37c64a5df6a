# The gate's refusals of gRPC with JSON arrived as `internal`

**Found by** an independent model-run test of the HTTP interfaces.

**How it showed.** 13 to 18% of the puts of an account above its limit ended in connect-go with `internal: invalid content-type`.

**Cause.** The gate encodes its refusals once, and had one for all subtypes of `application/grpc`.

**Fix.** It has two more, for gRPC and gRPC-Web with JSON.

**Cost.** None.

**Tests.** `TestFloodIsRefusedBeforeTheBackendAndAQuietAccountPassesOnItsConnection`, with those two encodings.
