# Cached entries across a split

## Problem

A split gives both halves new tags, and an entry under another tag was a miss. With 50,000 warm entries and 50,000 gets/s, one split
caused 48,949 misses, and the hit rate of the worst second was 53%. Splits happen when a range is hot, so at the worst time.

An entry at position `p` may outlive the split only if its key was written neither between `p` and the split, nor since. These are two
separate problems. The second is easy to overlook: a witness initializes a new tag with a floor at the end of the leader's log, which
is above any entry from before the split.

## Options

| Option | Verdict |
| --- | --- |
| The children keep the parent's tag. | Their positions are not comparable, so one child's floor would block the other's readers. |
| A witness copies the parent's table when it hears of the split. | Unsafe. The announcement may arrive late, or after a restart, and the witness has then acknowledged the child's writes without recording them. |
| A replica sends caches the keys written since some position. | Safe and without a new witness rule, but the log is truncated within milliseconds, so every replica would need a table like a witness's. |
| Children continue the parent's positions, and a witness chains the tables. | One check instead of two, but recovery and the detection of damage rely on a new log's fixed first position. |
| **Two steps: ask the old tag's witnesses, and initialize the new tag with the keys written so far.** | Chosen. Each step is the existing quorum argument under one tag. |

[docs/witness-protocol.md](../docs/witness-protocol.md#entries-survive-a-split) has the rule. Only a split's floor is left out of the
answer for an ended tag. An import also raises the floor, and does change keys.

## Evidence

The rule was first added to a scratch copy of the protocol's model, with splits made more frequent. It passed 200,000 schedules, with about
22,000 moved entries. The model has one ancestor per tag and no invitation. Each of six mutants gave stale reads within 50,000 schedules:

| Rule removed | Failing schedules |
| --- | --- |
| Two witnesses must support the move | 7 |
| The bound must be at most the entry's position | 106 |
| Any other change of epoch voids the lineage | 7 |
| The history lists the written keys | 563 |
| A change of epoch ends the history | 3 |
| The history includes uncommitted entries | 80 |

The product has 11 mutants. Four survived the scenario tests because a second rule covers them, and have unit tests. The simulation's
barrier monitor took the answers for an ended tag for broken barriers. It now judges them by the writes under that tag alone, and also
requires that the bound of a written key is above the position of an inherited entry.

## Measurements

`workloads/warm-failover.json` without its faults, at 50,000 gets/s and 500 writes/s on the 50,000 keys, with one `zephyr split` in the
middle. Real processes on a busy machine. The count is of misses of unchanged values in the 3 s after the split, of which about 150 happen
without a split.

| Build | Misses | Runs |
| --- | --- | --- |
| Before | 49,490 | 1 |
| Inheritance | 2,962 | 1 |
| Tables start with 16 pages | 459, 470, 1,046 and 25,240 | 4, and one more on a saturated machine that lost its witness quorum |
| The leader invites the witnesses | 411, 446 and 548 | 3 |

- **Wrong guess: a new witness table is as good as an old one.** It started with 32 buckets and grew only on eviction. Each early eviction
  raised the floor of 3% of the keys, and growth copies floors.
- **Wrong guess: the first check comes early enough.** The controller moved the new range's leadership in each of three runs that were
  inspected, and a history ends with its term. That is the probable cause of the run that lost one half.

## A hit against a miss

With caching off, `main` at 200,000 operations/s on 7 cores cost 21.5 µs per operation, and with a hit rate of 67% it cost 22.2 µs (one run
each, data in memory, busy machine). So in memory a hit is still not measurably cheaper. In a cache's profile, system calls are two thirds
of the time and the get's own logic about a tenth. A hit saves a batched lookup of about 3 µs in a store, but pays for the same
client packets and the same check, and the table's upkeep. Caching pays where a miss reads the disk.
