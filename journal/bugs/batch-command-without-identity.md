# A `zephyr batch` that had timed out applied 35 s later

**Found by** an independent model-run test of the commands.

**How it showed.** The command failed at a paused cache. A read after the retry window still found the object, a new put was acknowledged, and the resumed cache then deleted it.

**Cause.** Unlike the other commands, `batch` sent its writes without `request_id` and `first_sent_at`. The cache dated them when it read them.

**Fix.** The command sets both for each write that has no ID.

**Cost.** The two fields count toward the limits of a batch.

**Test.** `TestBatchCommandSetsBothIdentityFieldsOfEveryWrite`.
