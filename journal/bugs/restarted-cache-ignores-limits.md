# A restarted cache served a blocked account

**Found by** the author of account limits, by reading.

**Cause.** The controller pushes routes at once, but answers the first heartbeat only after it has committed the registration. The limits came with that answer. In between, the cache was not ready, but it served the clients that still had its address. The existing test waited a second after the restart.

**Fix.** The controller sends the settings before the first routes, if any account has a limit.

**Test.** `TestCacheWithRoutesButNoHeartbeatResponseServesNoBlockedRequest`.
