# Errors during a backup

## Failed requests: not reproduced

**Found by** the project's own benchmark, once: 0.7% of the requests failed during a backup of 20 million keys, at 300,000 arrivals/s on a host with 25% steal.

**Attempt.** One cell and the generator shared 4 CPUs, with 100,000 keys and the main workload at 10,000 arrivals/s. Runs of 15 s alternated between no backup and 40 consecutive ones, half of them full.

| Backups | Goodput, ops/s | Get p99, ms | Longest attempt, ms |
| --- | --- | --- | --- |
| 0 | 10,144 and 10,153 | 12.9 and 11.7 | 35 and 29 |
| 40 | 10,153 and 10,175 | 14.7 and 12.0 | 35 and 35 |

Goodput did not fall, and the checker found no wrong answer. This is 200 times smaller than the original run, so it does not exclude that result.

## A store's shutdown ended the backup

**Found by** reading, in an independent model-run test of the operator's tools.

**Cause and fix.** A closing store cancels its write to the repository, and reported that as a refusal, which the command does not retry. It now answers `unavailable`.

**Test.** `TestExporterDiscardsAStoppedReplicaAndShedsAThirdPart`.

**Cost.** The command retries a part of a store that is stopping, instead of failing at once.
