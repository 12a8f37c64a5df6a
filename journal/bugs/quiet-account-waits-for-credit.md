# A quiet account's calls expired in a Go client that carried a flood

**Found by** an independent model-run test of overload.

**How it showed.** The servers shared one CPU, and one account sent puts at three times their capacity. 8 to 13% of a quiet account's puts on the same client got `resource_exhausted`, with a timeout of 1 s. The connection had then sent nothing for 0.35 to 0.85 s.

**Cause.** When a receiver slows down, the connection's limit falls as fast as its credit returns. A packet also needed credit for the whole backlog or half of the limit, and that backlog was the flood's. So nothing left until the flood's requests in flight had nearly drained.

**Fix.** Once no packet has left for half of the time that a light account's request may wait, the light accounts get one, on any free credit or on an overdraft of a quarter. The same run then had no error, where turns by account alone had left 4.8%.

**Wrong guess:** that they could overdraw after any wait of 100 ms. In a flood of twelve accounts, eleven count as light beside the hottest. Their small packets cut the goodput behind proxies from 8,400 to 4,800 per second in the fleet simulation.

The window's gain is unchanged. It is exact for a receiver of constant speed, and a lower one would slow every recovery from a stall.

**Cost.** A sender without credit and with a backlog looks for such a request every 10 ms.

**Tests.** `TestCallsOfAQuietAccountPassTheCreditOfAFlood` causes the overshoot by slowing the receiver. `TestFloodThroughProxiesIsServedAtTheCapacity` fails with the earlier overdraft.
