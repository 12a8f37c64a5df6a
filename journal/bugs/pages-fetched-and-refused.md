# A list flood of many accounts fetched pages and then refused them

**Found by** an independent model-run test of the clients' limits.

**How it showed.** 300 accounts listed over one gRPC connection to a proxy of 256 MiB. They got about 2,000 pages in 4 s, where one account got 11,000. Another 12,000 were fetched and then refused.

**Cause.** The gate admitted pages with two copies of their reply until the connection was full. Encoding then asked for a third.

**Fix.** The copies of a reply that the gate has admitted are never refused. They exceed that reservation by half at most, and delay the next start. A page that has stalled can still be refused, because nothing bounds the number of those that are answered at once. On four CPUs, 300 accounts then got 8,954 pages and one account 7,984.

**Cost.** None that was measured.

**Tests.** `TestListsOfManyAccountsReturnEveryPageThatTheyFetch`.
