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

## What went wrong in measuring

- The tables of single operations ran on 6 cores that builds and tests shared, at a load average
  near 100. Median latencies were 3 to 300 ms, nearly all of it run-queue delay. `nice -n -15`
  brought most medians to 3 to 10 ms. It did not make the tails usable.
- CPU per operation *falls* when the machine is busier (a small gRPC Get: 500 µs against 840),
  because requests then queue and share wake-ups. Only runs that alternate can be compared.
- The first workload for a LIST behind deleted keys followed 64 pages, on the guess that a million
  tombstones take 62 pages of 16,384 steps. A second after the deletes, the first page already
  reached the live keys, so ordinary pages diluted the figure. It now requests one page.
