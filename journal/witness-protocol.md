# How a cached read is proven fresh

## Problem

85% of requests are reads, so caches must answer most of them. An object must be readable the instant
its upload returns, across failovers, splits and restarts.

## Options

These rows are judgements from published descriptions. Only the witness variants were built.

| Approach | Used by | Why not, or why |
| --- | --- | --- |
| Invalidate caches after a write | TAO, Memcache, CacheFront | A lost or late invalidation is a stale read. Waiting for every cache makes a dead cache block writes. |
| Bounded staleness with a write index | Skybridge | The promise is zero staleness. We kept its lessons: merge by maximum, and serve writes before checks. |
| One leased server per range holds the cache | Azure Storage | A failover loses the cache, blocks reads for the lease, and puts clocks on the read path. |
| Register a timestamp before each write | Chrono | An extra round before every write, and a key is uncacheable until its timestamp has passed. |
| ReadIndex for every read | etcd | A quorum round per batch of reads, at the leader. It is our fallback. |
| **Witnesses that learn each write before it commits** | S3, in outline | The announcement runs in parallel with replication. A read costs one batched lookup in memory. Failover invalidates nothing. |

## Measurements

`workloads/main.json`, 20 million keys, 12 server cores, commit `ca51c66`. One run each, 10 s after a
warm-up of 30 s (first table) or 20 s (second). Other jobs used 6 cores of the machine.

| Witness table, at 100,000 arrivals/s | Hit rate | Goodput | Server µs per op |
| --- | --- | --- | --- |
| Per key | 45.8%, still rising | 101,000 | 104 |
| One version per range (`witness --slots-per-range 1`) | 0.5% | 89,000, with shedding | 128 |

With the per-key table, 1,630 of one cache's 1.49 million gets refetched a value that had not changed.
So perfect invalidation would have added 0.1 points. One version per range is useless here: every
range is written many times per second.

| At 250,000 arrivals/s, which saturates both | Goodput | Server µs per op |
| --- | --- | --- |
| Cache on | 213,000 | 54 |
| Cache off (`--cache-entries -1`) | 130,000 | 90 |

With the cache off, reads still make the witness check and can use any replica.

## One refinement

The protocol asks a replica to read data and position from one state. A store instead reports the
position from *before* the read, and afterwards verifies that the tag is unchanged. The data may
then be newer than the position. That is the same as a cache lowering `p`, which can only make
`p >= barrier` fail, and it needs no lock between readers and the applier.
