# An empty bucket argument discarded the changes of all buckets

**Found by** an independent model-run test of the new calls.

**How it showed.** `zephyr changes list "$BUCKET" --ack` with an unset variable exited with 0, and no bucket had changes left.

**Cause.** In a request, an empty bucket selects all. Five commands copied their optional argument into that field.

**Fix.** One function parses the argument, and refuses an empty name. Without quotes the variable is no argument at all, so `--ack` needs a bucket or `--span`.

**Cost.** Discarding the changes of all buckets takes one command per span.

**Test.** `TestNoCommandTakesAnEmptyBucketForAllBuckets`, which finds the commands by their usage lines.
