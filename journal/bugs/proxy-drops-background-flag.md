# A proxy dropped a batch's `is_background`

**Found by** an independent model-run test of the clients.

**How it showed.** The operations of a background batch ran as foreground work.

**Cause.** The HTTP API sets the flag on the envelope, and the proxy's client copied only the body.

**Fix.** The client keeps the flag, and uses it for its own queues and for the version check.

**Cost.** None.

**Tests.** `TestBackgroundFlagOfABatchReachesTheCache`.

**A later false alarm.** The case that had shown this bug keeps a cache with `--max-in-flight 8` busy with 12 sequential callers, whose batches have 200 puts. Background puts got no service beside them at 721eff7e, and about half of theirs later. The foreground goodput is the same, 3,698 and 3,668 puts per second. The 2,400 waiting puts used to expire one batch at a time after 500 ms. They are now an overload, and are shed together after 290 ms, so the queue is empty until the first caller has repeated its batch. A background batch starts a few puts in each such gap, and never passes a waiting request. With foreground batches of 40 puts nothing is shed, and background puts get no service.
