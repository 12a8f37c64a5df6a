# Overload and failover on real processes

All runs: a shared 32-core AMD EPYC guest, TLS, one run per variant. Runs of one build differed by a
third under overload, so only the large differences below mean anything.

## Misses starved near and beyond saturation

The mix of `main.json` on 1 million keys and 4 server cores, in steps of 6 s, and 15 s at the top.
Cells show goodput and the stores' reads, per second, in a typical second.

| Offered | At first | With 1 and 2 | With 1, 2 and 3 |
| --- | --- | --- | --- |
| 60,000 | 61k, 21k; 2k to 7k attempts shed | 61k, 23k; none shed | 61k, 24k; almost none shed |
| 90,000 | 84k, 18k | 91k, 30k | 92k, 30k |
| 130,000 | 99k, 8k | 110k, 13k | 117k, 36k |
| 220,000 | 131k, 3k; get p99 0.4 to 0.6 s | 117k, 4k; 0.4 to 0.6 s | 81k to 143k, 17k to 45k; 0.2 to 0.4 s |

The first column looks best at the top and is the worst: the hit rate was 97% because nearly every
miss was shed, so a tenant with cold data got no service. Three causes:

1. **A store's read job had a fixed size**, and a worker gets one job per iteration of the loop. With
   long iterations that capped the read rate while CPUs were idle. Jobs now grow with the backlog.
2. **The store limit took scheduling delay for a queue.** It subtracted one witness round trip, but a
   fetch waits for a CPU three times where a check waits once. It now subtracts three. 1 and 2 were
   measured only together.
3. **Nothing pushed back at the cache's entrance.** Its loop admitted 32,768 requests, iterations grew
   beyond 100 ms, and the store limits fell to their minimum again. The request limit now falls, to a
   quarter at most, while the loop's 2 ms tick is more than 20 ms late.

3 has a price. When one of two caches is killed at 500,000 reads/s, the survivor now sheds 51,000
requests in 3 s, where an earlier run with half the keys shed 1,600 in 2 s.

Not built:

- **Throttling in the client.** Refusals still cost the caches a read and a write per request, which
  is the next gain. It needs state per account to stay fair, and must ignore refusals of misses.
  Larger batches later made refusals cheaper instead ([client-batching.md](client-batching.md)).
- **Spilling to followers only when they have headroom.** It would protect their block caches. These
  data sets fit in memory, so no run could have shown the gain.
- **A queue time reported by the store**, in place of the estimate in 2.

## All witnesses down

The fixed limit of 1,024 ReadIndex reads per loop held goodput at 372,000 of 520,000 with 2.6 of 16
cores idle. With 4,096, and with 1 above, it is 496,000 or more. With the stores on 2 cores the same
limit gave 200,000 in one run and 150,000 in another, and the stores shed the excess themselves.

## One witness restarts

The restarted witness has a high floor, so a cache asks the third. It gave up on that one after one
hedge delay, a few milliseconds, and fetched: 11,000 needless fetches in 6 s. It now waits while that
witness answers anything. That gave 1,600 in 8 s, in a run with twice the keys and less jitter.

## Leadership transfers cost more than failovers

- Two seconds after a killed store returned, writes stopped for 0.7 s, three times as long as after the
  kill itself. The controller had handed it a range whose log it had, but was still replaying.
  Followers now report their apply backlog, and balancing skips one with more than 128 entries. After
  that the longest write following a restart took 58 ms. One stall of 0.3 s remains, after a pause ends.
- With the stores on 2 cores there were 5 elections and no peer was ever suspected. The likely cause
  was a transfer whose vote outlasted the 150 ms retry timeout; a script with slow disks reproduces
  that. With 500 ms for such votes, the next run had none.
