# Applying on the loop, and a cheaper memtable search

## The problem

A write took 15 to 20 µs of CPU over three replicas, and a get of a key with a write in flight waits until its replica has applied that write.
The plan was to make a follower's apply cheaper, and to run apply before scans.

A profile of `main.json`'s writes alone, at 40,000 per second on two Xeon cores, gave 17% of all server CPU to apply jobs:

| Part | Share of all CPU |
| --- | --- |
| Inserting into the memtable's tree | 7.6%, of which 4.2% tested distinction bits |
| The index of deduplication records | 2.3% |
| Copying into the batch | 1.3% |
| Encoding deduplication records, decoding entries, reading for conditions | 0.6% each |

Only decoding is particular to a follower. So there was no cheaper follower to build, only a cheaper apply.

## The memtable's search

A node was searched by testing each of its up to 64 distinction bits. Inner nodes change once per 32 insertions, so they now keep the links of their trie, and a search tests only the bits on its path.
`BenchmarkFill` on one EPYC core, in ns per write, as the median of eight alternating runs:

| Change, each on top of the last | Batches of 4 | Batches of 64 | Kept |
| --- | --- | --- | --- |
| Before | 626 | 543 | |
| Links in inner nodes | 584 | 497 | yes |
| Finding the distinction bit with one XOR per word | 555 | 480 | yes |
| Nodes of 32 entries | 552 | 470 | no: little gain, and a scan would cross twice as many leaves |

That is 0.2 µs per write over three replicas, and too little to see in a whole run.

Two ideas were dropped without a trial. A follower could skip the batch's index of keys, but nearly every job of the main workload has a conditional write that needs it.
It could also index deduplication records only when it becomes a leader, but that would add an estimated 150 ms to a failover.

## Where a job's time went

[Priorities among a store's threads](scheduling.md#priorities-within-a-store) had gained nothing, so this time each job was timed. `main.json` ran at 380,000 arrivals/s with 5 million keys
for 10 + 17 s, with colocated caches on 12 EPYC cores, three times each and alternately. A store ran 500 to 850 jobs per second, of about 80 writes. The second column applied every job of writes on the store's loop, without any safeguard.

| Means and p99 over the stores, in µs | On a worker | On the loop |
| --- | --- | --- |
| Until the job starts | 250 to 390, p99 970 to 2,830 | 1 |
| The job itself | 300 to 400, p99 1,270 to 2,300 | 180 to 290, p99 620 to 780 |
| Until the loop has its result | 60 to 90, p99 350 to 1,060 | 3 |
| Server CPU per operation | 23.7, 22.6, 22.1 | 21.8, 21.2, 21.7 |
| Get p99, ms | 15.6, 6.0, 5.7 | 4.9, 5.0, 4.9 |

**Wrong guess: that the hand-off is a small part,** because a job has 80 writes and the profile showed little scheduling. The job waited as long as it ran, and it ran 1.6 times slower on a worker.
That is probably because the worker's CPU has neither the entries nor the memtable's upper nodes in its caches, and is preempted by the loops; the machines have no counters to prove it.
No order among workers could have removed either cost. On the loop, apply also comes before every scan, flush and merge, because those have a lower priority.

## The choice

A store that hosts a cache runs a job on its loop unless one of these holds, and otherwise on a worker as before:

- The job has an admin entry, an entry that is only on disk, or over 128 KiB.
- A condition needs the disk, or the commit would wait: for the engine's lock, for a new memtable or for the delay of a merge backlog. The attempt then has no effect, and the worker repeats it.
- A worker has another job, or the loop has applied 160,000 writes per second. So a flood of writes still uses four workers, and leaves the loop to Raft.

A store without a cache keeps all jobs on workers, because its loop answers every fetch, and each would wait for up to a job. That is reasoned, and was not measured.

The table above is of the trial without these rules, and the comparison was not repeated with them. In profiles of the final code at 45,000 arrivals/s on two cores, with `main.json` and with its writes alone, nearly all samples of apply jobs were on the loop.
