# A store that had missed every move of the controller never found it

**Found by** a model-run test of `recover` on real processes.

**How it showed.** Two founders were down while the system range moved off all five, and the other three were then lost. The two returned with the only copies of a range, and `--join` named only founders. They stayed `dead`, and `recover` answered that no range had that ID.

**Cause.** A node asks the witnesses for its controller only while no store answers. A store is among its own seeds, and redirects its own heartbeats, so for it one always answers.

**Fix.** After 5 s of any search, a store or cache asks its witnesses beside the search, and adds the controller that one of them reaches to its seeds. [Caches already asked them](ready-cache-fails-ranges.md) whether there is one.

**Rejected.** Putting the witnesses into each round of the search would delay it by the timeout of every silent one.

**Limit.** If all its witnesses were replaced too, the store needed a current address in `--join`, until [the controller began to call it](returned-store-knows-no-running-node.md).

**Cost.** One message per witness and 1.5 s from each store and cache that lacks a controller.

**Test.** `TestStoreThatKnowsOnlyDrainedStoresFindsTheController`.
