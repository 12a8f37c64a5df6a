# The end of the old request hash

## The problem

Disk formats 1 and 2 identified a request by XXH3. So that a retry across the upgrade would find its record, every later write computed two more hashes, carried 30 more bytes
to its leader, and probed the index a second time. That served the 30 s after one upgrade, and cost every write for ever.

## Options

| Option | Result |
| --- | --- |
| Drop the old records | A retry across the restart applies twice. |
| Convert them | Impossible: a record has the hash, and not the request. |
| Refuse all writes for 30 s after the upgrade | It trusts the clock, and refuses new writes too. |
| **Turn each into a span of the history of expired requests** | Chosen. |

A write without a record that was first sent at or up to 60 s before the time of an old section gets `deadline_exceeded`. Such a write was begun before the restart, unless a clock is ahead.

Old records arrive in three ways: from the disk at boot, from the replay of an old log entry, and in a snapshot from a store of version 4 that was upgraded a moment ago. A migration at boot would miss two of them.
All three pass `Table.Insert`, so the conversion is one branch there. The blobs stay as they are until they expire, and the span is stored before they are deleted.
The fixtures of formats 1 and 2 retry an `if_absent` put and require the refusal, and a mutant without the branch fails them.

## What it costs

- A retry across the upgrade from the first or second release no longer learns its first result.
- A leader of version 4 looks for old records only if the cache sends the old hash. So the third release must have run for a minute before the next upgrade begins, which the changelog says.
- Format 2 lists some expired writes by a digest of their XXH3 hash, which nothing distinguishes from a current digest, and no retry matches any more. Such a write had left the retry window before the upgrade.
  To apply twice, it must be retried after the upgrade at a leader whose clock is within 30 s of its first-sent time again, which takes a clock that was or is wrong by more than that window.

The gain was not measured by itself. It is within the noise of [the comparison of the whole restructuring](operations-and-keyspaces.md#the-result).
