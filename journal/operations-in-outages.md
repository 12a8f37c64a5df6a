# Status without a controller, drain orders, and the removal of a cell

## Status in an outage
`status` and `ranges` read the controllers, so they failed when they were needed most.

| Option | Outcome |
| --- | --- |
| The cache shows its last answer. | Rejected as the only source: a cache that restarts during the outage has none, and the answer shows dead stores as live. It remains as a source of names. |
| Controllers copy the member list to every store in heartbeats. | Rejected: it is lost in a restart, unless it is persisted a second time. |
| The cache asks the stores, which read their own replica of the system range without a quorum. | Chosen. The survey builds the same summaries as a controller, so both judge a range by one function. |

The first version still reported a healthy second cell as having no controller. Calls to any cell started at the cache's own cell, where one paused store took the whole timeout. Calls now start at the target cell's stores, those that last answered first. The cache waits for an election only if the survey shows that one can succeed.

`ListRanges` gives a partial list only on request. `verify` and users' programs would otherwise take it for the whole.

## Drain orders
The waiting command repeated its order, which undid a cancellation. Making the wait read-only fixes that input, but not its kind: an order that timed out can still sit in a paused cache or controller. So each address has an order count, and an order names the count that the command read first. One count per cell would have made orders for different nodes conflict.

A mark on the node's ID was lost when a stopped node was retired. The order is now kept by address. The price: a new node at a drained address needs `--cancel`.

## Removing a cell
- "The controller has no range left" is not enough. A placement granted before the drain can be carried out at any later time, and would put a range on stores that the operator is about to erase. Waiting out the copy timeout trusts a clock. Instead the stores refuse imports, and the controller waits for each to confirm it.
- The root range is exported like a user range. With 10 random store restarts during the drain, 7 of 300 seeds never finished: a store had missed the move, and its controller kept the old descriptor. Spans correct that for user ranges, and the root range has none. The root now sends its descriptor with each response, and all 300 finish.

## Hottest accounts
The request path knows an account only as a hash. A table of names updated per request would cost a map access each, so each worker samples: every request up to 512 per second, and after each further 512 samples half as often. The stride is random, because clients have periodic patterns.
