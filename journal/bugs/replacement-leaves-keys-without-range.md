# The keys of a replaced cell stayed without a range

**Found by** an independent model-run follow-up of earlier leads. [The design](../lost-cells.md#what-stands-in-the-way) had left both cases open.

**How it showed.** The store that had created a new range was lost before it had sent a snapshot. Or the target cell was rebuilt before it had created the range.
No command gave the keys a range afterwards.

**Cause.** An attempt ended with the first report of the range, and only the epoch of the replacement made attempts.

**Fix.** An attempt lasts until a majority has the range, and starts again if its only copy is dead. The command loads nothing before that, so no superseded range
has served. After a rebuild, a repeated command has the target create ranges for the keys without a route, once all its stores have reported. Their generation
rises with each rebuild, so they outrank whatever the lost stores had.

**Two wrong guesses.** A rebuild of the only remaining cell and the root loses all spans, so the replacement's generation identified no key. The keys without a
route stand for them there. And a span keeps that generation after its range has opened and split, so a new range for a whole span would have superseded the
halves that still served. Only the gaps between the routes get one.

**Tests.** `TestReplacementOutlastsTheOnlyStoreWithTheNewRange`, `TestReplacementOutlastsARebuildBeforeItsRangeExists` and `TestReplacementAfterARebuildKeepsTheRangeThatHasSurvived`.
