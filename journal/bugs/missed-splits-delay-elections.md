# Ranges whose splits a store had missed returned one at a time

**Found by** an independent model-run test of the core.

**How it showed.** Store C missed 12 splits, each of the range that the last one had created. It returned after the leader had failed. The ranges served again in
the order of their splits, the last after 17 to 26 s.

**Cause.** C gets a range by applying its parent's split, which takes an election in the parent. The third store's campaigns for the child fail meanwhile, and
back off to as much as 4.8 s. The backoff ended when a store came up, but not when a replica appeared on one.

**Fix.** A new replica asks the other voters for evidence at once. Its first request now ends their backoff. Later ones do not, because each would postpone the campaign.

**What remains.** The elections of a chain are still in series, at about 0.4 s each. On real processes the last range served after 5.7 s, or 7.4 s if the leader stayed down, in one run each.

**Cost.** A range without a leader starts its backoff anew once per voter that asks.

**Test.** `TestMissedSplitsDelayNoElection`.
