# The race detector crashed in a test of the admin service

**Found by** a run of `.ci/run`.

**How it showed.** The tests of package `admin` ended once with a segmentation violation inside the detector, below `timer.maybeRunChan`.

**Cause.** By reading Go 1.26.8, all timers of a `synctest` bubble share one context of the detector. A goroutine that selects on a timer which has already
expired runs it itself, so two such goroutines use that context at once. `listCells` waited for `time.After(0)`, and a new test calls it concurrently.

**Fix.** `listCells` asks its own controller without a timer. The tests of the consumer had the same wait of 0, and now leave it out.

**Test.** None. The crash was seen once, and depends on the scheduler.
