# What the correctness fixes cost

Several fixes are on the request path: SHA-256 for each write, SipHash for each key and account, the bounds on the queues of
writes and scans, and the charges for stored values. The second release (`07d79ff`) and `e8585b4`, which has those fixes,
ran alternately three times on an otherwise idle 32-core AMD EPYC guest:

```sh
zephyr bench --local --workload workloads/main.json --import --server-cpus 0-11 \
  --rate 300000 --seed 1 --key-scale 0.25 --ramp-up 4s --warmup 12s --duration 8s
```

| Build | Server µs per operation | Of that, stores | Get p99, ms | Write p99, ms |
| --- | --- | --- | --- | --- |
| `07d79ff` | 26.4, 25.5, 25.5 | 9.7, 9.4, 9.4 | 7.6, 3.5, 3.6 | 17.7, 11.8, 12.0 |
| `e8585b4` | 25.8, 26.2, 25.8 | 9.7, 9.8, 9.7 | 3.5, 4.0, 3.6 | 11.9, 12.7, 11.9 |

No run had an error or a wrong answer. The median CPU per operation rose by 1%, which is inside the range of the old build.
The fixes were timed together and not one by one. The HTTP port was not timed, and the gateway has [its own entry](bugs/gateway-stale-copy.md).

## Later fixes

Those include a message to each witness per sync, and the limits in the Go client. Each row alternated with `07d79ff` three times in the same way, with the commands of the performance page. No answer was wrong.

| Workload | Build | Server µs per operation of `07d79ff` | Of that build |
| --- | --- | --- | --- |
| Main | `a4f0767` | 25.0, 24.5, 24.2 | 23.7, 24.4, 23.7 |
| Main, on a busy host | `4246fe2` | 25.6, 24.6, 26.2 | 21.7, 26.7, 26.8 |
| `hot-prefix-random.json` | `a4f0767` | 41.3, 43.1, 42.4 | 44.7, 43.4, 42.6 |
| `warm-failover.json` | `b9bf654` | 42.1, 41.7, 39.3 | 43.4, 42.2, 40.9 |
| `fall-through.json` | `b9bf654` | 14.6, 13.4, 13.7 | 15.4, 14.3, 15.9 |
| Main | `23d0c73` | 28.0, 24.4, 24.9 | 27.4, 27.2, 27.7 |
| `hot-prefix-random.json` | `23d0c73` | 46.0, 44.7, 45.3 | 49.2, 47.7, 49.2 |

In the last two rows the median rose by 10% and 9%, without an error. The main workload's get p99 was 4.6, 6.1 and 6.0 ms, against 21, 3.5 and 3.4, so two runs missed the limit of 5 ms. The host kept the guest's CPUs waiting for 3 to 8 s in the new build's runs, and for 56, 1 and 1 s in the old one's. How much of the rise is due to that is unknown.

Five later pairs of the main workload gave 27.4, 26.5, 25.5, 25.6 and 25.6 µs for `07d79ff`, and 27.3, 27.2, 27.2, 26.5 and 25.1 for `56c159d`, which also bounds an iteration's time for clients and has larger log entries. So the median rose by 6%. The new build met the latency limits in all five runs, and the old one in three.

Three pairs with `3c46ad1` gave these figures, without an error or a wrong answer in the new build. The old build's first run of the hot prefix shed 413,603 requests.

| Workload | Server µs per operation of `07d79ff` | Of `3c46ad1` | Longest attempt of `07d79ff`, ms | Of `3c46ad1` |
| --- | --- | --- | --- | --- |
| `hot-prefix-random.json` | 64.5, 42.9, 43.4 | 48.8, 47.4, 48.2 | 2,940, 28, 37 | 50, 42, 36 |
| `warm-failover.json` | 41.1, 39.3, 41.3 | 41.8, 42.0, 42.1 | 412, 418, 431 | 764, 799, 408 |
| `fall-through.json`, with `28ea138` | 14.0, 13.7, 13.0 | 14.7, 14.2, 14.4 | 907, 905, 908 | 906, 909, 907 |

So the hot prefix costs 11% more CPU. The long attempts are unexplained. They recurred in two of three more failover runs with `a8fd0f5`, but no write after a fault took more than 426 ms there, against 434.
In those pairs the main workload took 27.6, 26.9 and 27.0 µs, against 26.9, 24.7 and 26.2. It met the latency limits in one run, against two.

With `b9bf654`, the failovers had no error in either build, and the slowest write took 426 ms against 422.

When all witnesses restarted, `07d79ff` shed nothing and its slowest get took 46 to 80 ms. The new build shed 2,023, 0 and 24 requests, and took 152 to 240 ms. That looked like a regression, so the fault ran alone, 16 s after the start, where writes wait 3.3 s and the burst after it is larger. In four pairs, `07d79ff` then shed 20,637 to 32,323 requests and the new build 207 to 31,727, both within one second. So the burst after the return sheds in both. Why the whole workload differs was not found.

## Backups

Both builds ran the commands of the performance page alternately three times. The table has seconds. A backup takes twice as long, and which fix causes that was not examined.

| Build | Import | First backup | Unchanged | After 8 puts | Restore | Salvage |
| --- | --- | --- | --- | --- | --- | --- |
| `07d79ff` | 10.5, 9.9, 7.5 | 4.4, 5.5, 4.4 | 0.05, 0.04, 0.05 | 3.5, 4.4, 3.9 | 5.7, 3.7, 5.0 | 3.1, 3.2, 3.2 |
| `1d64671` | 10.7, 9.4, 8.3 | 9.7, 9.2, 9.8 | 0.17, 0.17, 0.17 | 6.9, 8.3, 7.4 | 7.2, 6.4, 6.2 | 4.4, 4.6, 4.7 |

The second release's own figures follow. It imported 5 million lines at 756,000 to 960,000 keys per second.

These runs had 20 million keys in 2.3 GiB, no other load, and 12 cores for the nodes and the command. The directory and the S3 server, versitygw on loopback, kept their files in memory.

| Command | Directory, s | S3, s | Written |
| --- | --- | --- | --- |
| `zephyr backup`, the first | 6.5 | 8.0 | 2.3 GiB |
| The next, without a change | 0.1 | | No data |
| The next, after 160,000 writes | 5.9 | 4.5 | 6.4 MiB |
| `zephyr restore` | 14.4 | 14.4 | |
| `zephyr salvage` | 10.8 | | 2.3 GiB |
