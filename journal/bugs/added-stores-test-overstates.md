# A test of added stores required a bound that the placement does not have

**Found by** repeating the integration tests on a loaded machine. `TestAddedStoresReceiveTheirShareAndMovesStop` failed in one of four runs.

**How it showed.** After three stores joined three, the replica counts settled at 14, 13, 12, 11, 11 and 11. The test required each within 15% of the mean of 12.

**Cause.** The test was wrong. A store takes replicas until it has 90% of the mean, from the fullest store that has a range ready to move. So the order of
concurrent moves decides which old store keeps the rest, as the planner's own test says with its bound of 31%.

**Fix.** The test requires the documented rule: every store has at least 90% of the mean, and the planner's bound of 131%. That is stricter below the mean, and looser above it, where it
allows 15 replicas instead of 13. An independent model-run test has confirmed that the old bound was wrong.

**Rejected.** Moving ranges off any store above 111% of the mean would give the old bound, but would move cold data whenever one tenant grows on a few stores.
