# A quiet account's calls expire in a Go client that carries a flood

**Found by** an independent model-run test of overload.

**How it shows.** The servers shared one CPU, and one account sent puts at three times their capacity. 8 to 13% of a quiet account's puts on the same client got `resource_exhausted`, with a timeout of 1 s. The connection had then sent nothing for 0.35 to 0.85 s.

**Cause.** The connection's window overshoots, to as much as 6,000, and then stalls until that credit has returned. `hasCredit` also starts a packet only with credit for the whole backlog or half of the limit, and that backlog is the flood's.

**It is open.** A fix would let a flow within its first quantum leave on a small overdraft, and bound the window's gain per round trip.

**Tests.** `TestKnownBugCallsOfAQuietAccountExpireBehindTheCreditOfAFlood` runs a `Sender`, and causes the overshoot by slowing its receiver. In its control the receiver is slow from the start.
