# Checking every answer while the benchmark runs

## Problem
A full run of `workloads/main.json` has 20 million preloaded keys, about 30 million writes and a goal of 600,000 operations
per second; a fleet run has 2 billion keys. One stale read must be caught, no correct answer may be
flagged, and memory must not grow with the preloaded keys. Recording the history for a
linearizability search fits neither the memory nor the time.

All timings are from a 32-core EPYC guest that other jobs loaded heavily (load average 20 to 110).
Trust the ratios.

## Values
The location carries the put's identity (key number, run, ordinal), masked with the checksum, which
is a hash of that identity. The checker recovers it, recomputes every field and compares. Nothing is
stored per value, and the bytes do not compress. Checking a get takes 240 to 280 ns with warm caches.

## Freshness
Each written key has a 40-byte summary: highest known version, write counters, pending writes and
three flags. A get copies it before it is sent. Deletes return no version, so they are ordered by
those copies: a delete supersedes only the version that was known when it started.

A LIST cannot copy the summaries of keys that it does not know yet. A clock that each LIST advances
shows whether a summary has changed since; if not, it is the copy. Using that for gets too would
have been simpler, but it skips exactly the hot keys and the slow requests of a failover.

## Keys that a LIST omits
With `media/{hex:2}/{uuid}`, a directory is a pseudo-random subset of an account's key numbers.

| Option | Outcome |
| --- | --- |
| Hash every number of the account | Not built: 700,000 hashes per page in the largest account, 100 times more in a fleet. |
| Digits from `n mod 256` | Not built: all directories would be equally large, and small accounts would list fewer keys than with random digits. |
| Digits from a Feistel permutation of each block of 65,536 numbers | Chosen. Inverting it yields a directory's 256 members per block. |

| Page | Set lookup first | Order comparison first |
| --- | --- | --- |
| 100 of 2,700 keys | 242 µs | 142 µs |
| 100 of 6,250 keys | 266 µs | 136 µs |
| 1,000 of 1,000 keys | 466 µs | 497 µs |

I had guessed 150 µs for a full page and checked pages on the event loop. Half a millisecond would
show in the p99 of the loop's gets, so pages are now checked on worker goroutines.

## The table of summaries
Lookups in 1,024 Go maps behind mutexes took 14 to 17% of the generator's CPU, about 1.1 µs each.

**Wrong guess: the map's pointer chain.** A flat open-addressing table, three alternating runs with
10 million keys on one thread:

| | Random lookup | Consecutive lookup | Peak memory |
| --- | --- | --- | --- |
| Go maps | 842, 654, 969 ns | 389, 421, 365 ns | 1.0 to 1.1 GB |
| Flat table | 895, 829, 858 ns | 261, 253, 236 ns | 1.4 to 1.5 GB |

No gain for gets, so it was dropped before being committed.

**What worked: fewer locked lookups.** The cost was as high with only 70,000 keys, which points to
the mutexes' cache lines moving between cores. A 16 MiB bit filter now answers for keys that were never
written, and a get reads the summary a second time only if its answer needs a later write. The two
changes were measured only together, with 99% gets on 200,000 keys, alternately:

| | Generator CPU per operation | Share of lookups |
| --- | --- | --- |
| Before | 12.1, 14.0, 13.2 µs | 16, 14, 16% |
| After | 10.0, 10.1, 10.4 µs | 8, 7, 7% |

## Several generators
Sharing summaries would put a message on every write. Instead each key has one writer. Redirecting
a write to a nearby owned key would spread a hot key's writes over its neighbours, so each generator
draws writes at the whole run's rate and discards those that it does not own. The price is that a
generator checks freshness for only its own share of the reads.

## Leftovers
A second run on one cluster finds the first run's keys, which would look like phantom values.
Assuming nothing about any remote cluster would have disabled the check for lost preloaded keys in
every fleet run. Marker objects now record whether a cluster holds exactly one preload.

## Reads through another cache
A cache that served its entries whatever the witnesses said passed healthy runs: the client sends a
key's reads and writes to one cache, and a write replaces that cache's entry.

Sending only the read after a write to another cache would not help. That cache has never held the
key, so it fetches the new value. It must read the key before the write too. Spreading all reads
over the caches would do that, but would lower the hit rate and so the score.

One write in 256 now has both reads. They are not scored, because the second is always the slowest
kind of miss, and would make up about 1% of the gets of `logs`, which is where its p99 is read. `main` at
10,000 operations per second for 9 s, with 100,000 keys, against the same mutant, one run each:

| Generator | Checks | Violations |
| --- | --- | --- |
| Without the check | 0 | 0 |
| With it | 56 | 57 |
