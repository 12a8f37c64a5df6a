# A flood of large objects fails quiet accounts of the same client or proxy

**Found by** an independent model-run test of overload.

**How it shows.** One account flooded updates of 7.5 KB objects, and 4 to 10% of a quiet account's calls on the same Go client were refused for memory. Beside a flood of `GetVersion` it was 25%, in one run.

**Cause.** `acceptRequest` and `reserveValue` refuse by the connection's `Lease`, before any fair queue and whatever the account. Such a refusal has no queue wait, so the client does not limit the flood for it.

**It is open.** A fix would keep a part of the lease for accounts that hold none, and report the refusal as a long wait to the account that holds much.

**Tests.** `TestKnownBugFloodTakesTheMemoryOfAQuietAccountOnItsConnection` runs a cache with a real budget. In its control the quiet account has its own connection.
