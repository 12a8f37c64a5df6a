# Two merges undid each other for ever

Seed 21 of the engine's conformance test never ended. The default run has 12 seeds. The loop wrote a file in each step, and changed no record.

A delta file had one page of 104 KiB among small ones. Size estimates give a page to the last span that the index allows for it, which here was a region
in which the file had no key. That region seemed to have much debt, and its merge cut the span out of the file. The rest then seemed mostly dead, so it was copied,
with the large page and without the gap. That restored the first state.

A file now counts as mostly dead only by an upper bound of its live bytes, which includes the pages that its extents cut. So each such copy really frees space.

**A failed first fix** counted that page in all size estimates. A page of sparse deletions then moved to the next region after each merge, and a whole base was rewritten for it.

Test: `TestCutWithoutRecordsDoesNotMakeAFileMostlyDead`.
