# The baseline

The tag `baseline` is commit `5bd26d83388146d2da7dc6eee55e28d1817424c6`, the first measured version
that runs the whole main job. Its integration tests pass: Porcupine across splits and kills, the
build without the witness check, SIGKILL of every process, and LIST against a model.

`workloads/main.json` with all 20 million keys, empty caches, TLS, 256 clients and 12 server cores of
an otherwise idle 32-core AMD EPYC guest. Three runs per row, none with a violation.

| Arrivals/s | Warm-up + run | Goodput | Hit rate | Get p99 of `web`, ms | Server µs per op | Cores used |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 12 + 15 s | 40,700, no errors | 30% | 5.3, 4.1, 4.4 | 207, 196, 197 | 8.0 to 8.5 |
| 100,000 | 22 + 10 s | 102,000, no errors | 44% at the end | 60, 12, 13 | 100, 101, 102 | 10.2 |
| 120,000 | 45 + 15 s, with read-back | 122,000, no errors | 53% | 37, 30, 28 | 83, 88, 86 | 10.4 |
| 250,000 | 20 + 12 s | 216,000, 247,000, 254,000, with shedding | 51 to 58% | 168, 123, 72 | 51, 46, 44 | 11.2 |

It met the latency limits in two of the runs at 40,000, and at no higher rate. A key takes 206 to 227 bytes on disk per replica.
