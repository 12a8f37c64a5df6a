# Splitting by load

## Problem
A prefix can go from idle to 200,000 writes per second, and halving a range once per decision needs
several rounds. But each split invalidates the range's cached entries and makes Raft batches smaller,
and no split spreads ascending keys or one key.

## Choice
A range is hot when `writes/30,000 + reads/60,000 >= 1` per second for two evaluations. The thresholds
are estimates; they were not tuned on a cluster. The leader then:

1. groups up to 1,024 samples each of reads and writes into indivisible units, which are single keys
   and ascending streams;
2. isolates the bucket that has most of the load, up to the end of that bucket, so that the next date
   prefix also stays away from other tenants;
3. gives each unit of half the threshold or more its own range, and splits a stream at its newest key;
4. divides the rest into parts of half the threshold, at the shortest separator near each quantile.

## Results
From the simulation in `internal/splitpolicy/tracker_test.go`, which applies each decision at once and
gives every new range an empty tracker:

| Load | Splits |
| --- | --- |
| 200,000 random writes/s under one prefix | One, after 1 s; every part is below 0.8 of the threshold |
| The same with a rollover to the next date | The last one at most 1.6 s after the rollover |
| 100,000 ascending writes/s, reordered by up to 400 ms, with a rollover | One, after 1 s, into 4 ranges |
| Four ascending streams of 35,000 writes/s | One, which separates all four |
| One key at 100,000/s | None if it is alone, and one if other keys have load |

## Failures and limits
- A stream is recognized as a run of early samples followed, in key order, by a run of late ones. At
  first a key of the next tenant could join the late run by chance. It became the tail split key, and
  the flood needed three splits. Samples outside the stream's constant prefix are now trimmed.
- Random keys whose prefix rolls over also form an early and a late run. A correlation test tells
  them apart: a step has at most 0.75, and the limit is 0.85.
- A flag cannot record that the tail has been split, because the tail moves to another store with an
  empty tracker. The policy infers it from the range's start key. So a stream that starts in a large
  range whose start key has the same form gets no tail split, and that range is slow to move.
- A rollover in the middle of the sampled second spends half of the parts on the old prefix. Some
  parts then split again a second later.
