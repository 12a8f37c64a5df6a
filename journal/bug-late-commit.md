# A write commits after its retry window and after a read

Found by two independent model-run tests, of the core and of the clients. It is open.

## How it shows

A leader appends a put and is cut off at once, while another voter is down. The caller gets errors. 40 s later a Get
returns the old value, which the witnesses prove fresh, because they never heard of the entry. Then the leader returns,
wins with its longer log, and commits the put. The history is linearizable. But the manual said that a read after 30 s
tells the outcome, and a caller who relies on that frees the bytes of an object that appears later. The S3 gateway did.

## Cause

The window is tested when a write is proposed. Nothing bounds the time from there to the commit, and a cached read
needs no majority.

## What was considered

- **Void an old entry.** A new leader cannot tell an inherited entry that was never committed from one that was
  committed and acknowledged. Witnesses that know nothing of it may have restarted.
- **Make every read after 30 s final.** A write may be proposed at 29.999 s, and a read cannot know that it is meant to
  settle one. Every read would have to pass through a majority, which is the end of the caches.
- **Make reads final after a longer time.** A witness would answer for a range only while a leader has confirmed its term
  in the last few seconds. That wakes every range that is only read, and it again takes time for proof. It was not built.

## What holds

A write to the same key passes through the log. Once it has a result, each earlier entry is applied or lost for good, and
no attempt is proposed after the window. The manual now tells callers to settle an outcome with a delete whose condition
cannot hold, and `TestFailedConditionSettlesAnUnknownOutcome` checks that.

`TestKnownBugWriteCommitsAfterAReadBeyondItsRetryWindow` shows the bug.
