# A proxy dropped a batch's `is_background`

**Found by** an independent model-run test of the clients.

**How it showed.** The operations of a background batch ran as foreground work.

**Cause.** The HTTP API sets the flag on the envelope, and the proxy's client copied only the body.

**Fix.** The client keeps the flag, and uses it for its own queues and for the version check.

**Cost.** None.

**Tests.** `TestBackgroundFlagOfABatchReachesTheCache`.
