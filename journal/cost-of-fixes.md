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
The fixes were timed together and not one by one. Backups, imports, the HTTP port and the gateway were not timed.
