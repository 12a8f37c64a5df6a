# Comparing with etcd and Valkey

## The etcd target

- It calls etcd's KV service through the generated gRPC stubs and not through `clientv3`. The
  requests are the same, the module is smaller, and 256 clients hold 256 connections, not 768.
- A delimiter LIST is one `Range`, grouped in the client, and may return a short page. A loop of
  `Range` calls would fill the page, but the lists of `main.json` are at leaf directories.
- Only "too many requests" counts as a refusal that changed nothing. etcd's other errors with the
  gRPC codes `ResourceExhausted` and `FailedPrecondition` are treated as unknown outcomes.

`main.json`, 1 million keys, 12 cores, 5 s at each rate:

| Members' `GOMAXPROCS` | Preload | CPU per op at 2,000/s | at 30,000/s | Highest rate offered |
| --- | --- | --- | --- | --- |
| 12 (the default) | 35 s | 2,252 µs | 343 µs | 39,500 of 45,000, with errors |
| 4 | 30 s | 2,059 µs | 299 µs | 50,400 of 50,000 |

The target uses 4. The list of rates was chosen from the first row, so the second run ended before
etcd's throughput did. No rate met the limits in either: the get p99 is above 5 ms even at 500 ops/s.

A longer sweep on an ordinary guest, one run of 2 + 6 s per rate:

| Arrivals/s | 1,000 | 5,000 | 10,000 | 40,000 | 50,000 | 60,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Goodput | 1,025 | 5,066 | 10,179 | 41,491 | 51,220 | 50,188 |
| Get p99 of `web`, ms | 6.1 | 7.4 | 12 | 582 | 901 | 2,228 |
| Server µs per operation | 3,111 | 1,331 | 791 | 259 | 219 | 224 |

## What went wrong in measuring

- The tables of single operations ran on 6 cores that builds and tests shared, at a load average
  near 100. Median latencies were 3 to 300 ms, nearly all of it run-queue delay. `nice -n -15`
  brought most medians to 3 to 10 ms. It did not make the tails usable.
- CPU per operation *falls* when the machine is busier (a small gRPC Get: 500 µs against 840),
  because requests then queue and share wake-ups. Only runs that alternate can be compared.
- The first workload for a LIST behind deleted keys followed 64 pages, on the guess that a million
  tombstones take 62 pages of 16,384 steps. A second after the deletes, the first page already
  reached the live keys, so ordinary pages diluted the figure. It now requests one page.

## Repeated on idle machines, on commit `de4dc6c`

The next tables of [first-release-comparisons.md](first-release-comparisons.md) came from 8-core virtual machines that ran nothing else. The machine and the
code both changed, so the differences are not the gain of any commit.

| Figure | 6 shared cores | Idle machine |
| --- | --- | --- |
| Small Get through the Go client, p50 | 4.2 ms | 0.9 ms |
| Its server CPU | 450 µs | 550 µs |
| Delimiter LIST, p99 | 34 to 130 ms | 17 to 23 ms |
| LIST behind deleted keys, p99 | 28 to 34 ms | 7 to 9 ms |
| Zephyr / Valkey at depth 1 | 1.4 to 1.8 | 2.0 to 2.2 |
| Zephyr / Valkey at depth 64 | 2.8 to 3.4 | 4.4 to 4.9 |

- **The shared cores had flattered the ratio to Valkey.** On the idle machine Valkey costs about 40% less, and Zephyr
  only 10 to 20% less. So the target at depth 1, reported as met before, is narrowly missed.
- At depth 64 the cache used 0.84 cores, the witnesses 0.25 and the stores 0.06. The cache's profile has no single
  cause: 16% is the entry lookup, 16% encrypting and writing, 14% decoding, 11% handling the witnesses' replies and
  9% finding the route.
- 100 million keys loaded at 160,000 per second from one generator, into 111 ranges and 18.9 GiB per store.
  With them the longest p99s were two to three times those with 1 million. The runs began two minutes after the load, and
  the cause of those tails was not isolated.

## Repeated on `3588681`

Other machines of the same kind, so again the differences are not the gain of any commit.

| Figure | `de4dc6c` | `3588681` |
| --- | --- | --- |
| Zephyr / Valkey at depth 1 | 2.0 to 2.2 | 1.0 to 1.3, or 1.4 to 1.5 on TCP |
| Zephyr / Valkey at depth 64 | 4.4 to 4.9 | 1.6 to 2.4 |
| Delimiter LIST, p99 | 17 to 23 ms | 9 to 12 ms, for a quarter of the prefixes |
| LIST behind deleted keys, p99 | 7 to 9 ms | 15 to 18 ms |
| Small Put through the Go client, p99 | 9.0 ms | 13 ms |
| Small Get through the Go client, server CPU | 550 µs | 750 µs |
| Load of 100 million keys | 626 s | 349 s, with 8 streams |

- The ratio to Valkey also fell because the generator [changed](cache-memory-access.md#what-failed).
- Three rows got worse, and their causes were not isolated. The machine of the Put and the Get had 8% steal.
- At depth 1 a round of checks carries about 32 gets, and each wake-up of a witness cost 230 µs on the shared host.
