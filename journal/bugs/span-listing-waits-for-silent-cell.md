# A silent controller stalled the consumers of other cells

**Found by** an independent model-run test of the new calls.

**How it showed.** With an empty cell paused, 200 consumers lagged by up to 22 s. With a cell down, the next healthy range was locked together with its keys. Without any controller, a consumer handled nothing.

**Cause.** Each `ListSpans` asked all cells and waited 250 ms for a silent one, and a loop ran two at a time. It joined unreported keys with the next range, and failed if no controller answered.

**Fix.** It asks only the cells that the span map names, with a limit for each. It does not wait for a controller whose last query has failed, and tests that one with a single query at a time.
Without `has_changes`, the cache's routes stand in for a silent controller, and a gap is a span of its own. The first form of this fix let a route from before a split cover the
healthy range again, so a route now ends where the next range starts.

**Tests.** `TestSilentControllerDelaysNoListingOfSpans`, `TestSpansFollowTheRoutesWithoutAnyController` and `TestSpansAreDisjointDespiteGapsAndOverlapsOfRanges`, which had expected the joined span.
