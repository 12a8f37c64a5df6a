# Account limits, background requests and slow requests

## Limits

A limit is for the whole cluster, but an account's requests reach any number of loops, unevenly.

| Option | Why not |
| --- | --- |
| An equal share for each loop | Most accounts live in one cell, and would get a two-hundredth of their limit. |
| Shares in proportion to the arrivals | Credit holds the excess in the client, so a throttled loop sees only what it serves. Any division would stay as it is. |
| Tokens from the root on demand | It puts a controller on the path of requests. |

So each loop reports only whether it is throttled, or else its rate. The sums travel in the existing heartbeats and cell reports. These options were compared by reasoning, and only the last design was built.

With the idle interval between heartbeats, a simulated limit of 200 served 164 in its sixth second: the shares need two rounds. Caches now report
every 250 ms while a limit is in use, and the same test is within 10%.

Limits match by name, not by the 32-bit hash that the queues use. Among 2 million accounts, one block in 2,000 would otherwise hit a second account.

A throttled account keeps the loop's queue from ever being empty, which would have sent every other request through it. The admitter therefore counts the waiting requests that only the loop holds back.

## Background requests

The queues already had the class, but they are empty when the CPU is the limit. So a loop also bounds the background work that it runs, at a cost of 256.

One run had `main.json` with 6 million keys at 130,000 operations per second, on `zephyr dev` with 6 CPUs. Another benchmark ran on the machine's other half, which raised all latencies.
Each figure is the worst class's p99 in the median second. The floods had 4,000 sequential callers for puts, and 200 for pages of 1,000.

| Beside the main job | Its rate | Get p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| Nothing, twice | | 8.8 and 10.6 | 20 |
| Puts | 100,000/s | 34 | 65 |
| Background puts | 62,000/s | 17 | 33 |
| Pages | 4,300/s | 29 | 51 |
| Background pages | 2,500/s | 23 | 39 |
| A full backup | 13 s | 12 | 24 |
| An import of 3 million keys | 4 s | 20 | 37 |

Background pages and the import miss the target that the p99 at most doubles. A page's cost follows from its request, and understates a page of 1,000 objects.
Backups and imports do not pass the queues. Only the low priority of their threads, and the pacing of a backup's reads, hold them back.

### A second measurement

After the servers' work per request had fallen, the same kinds of work ran beside `main.json` with 2.4 million keys on 6 EPYC CPUs. The background work had three other CPUs. Each cell has the get and the write p99 of all classes, in ms, in the median second of one run.

| Beside the main job | At 130,000/s | At 260,000/s |
| --- | --- | --- |
| Nothing | 3.9, 12 | 4.1, 12 |
| An import of 3 million keys, in 5 to 6 s | 4.5, 15 | 4.3, 18 |
| 3,000 background pages of 1,000 per second | 4.5, 14 | 4.5, 17 |
| A full backup, in 9 and 14 s | 4.6, 15 | 4.8, 17 |
| Background puts, 106,000/s in the first run | 5.5, 21 | 5.2, 18, for the last 3 s only |

So all meet the target without any further limit, and a rate for background pages was not built. Single seconds do not: the first of each backup had a get p99 of 60 and 23 ms. Its cause is unknown, and the first touch of the export's buffers is the suspect.

Backups and imports became background work in the store's write queue after these runs. That matters only while writes wait, which these runs did not measure. Strict priority would let one account's flood stop a backup, so a step waits for at most 250 ms. The records of an import now take tokens of the merges.

### A third measurement

The same shape ran again with the caches in the stores' processes. [The performance page](../docs/performance.md#background-work) has the result. The import had 3 million keys and took 3 s, and the backup 5.5 million and 14 to 17 s. For 6 s each, one Go client ran 64 callers of background pages of 1,000 (3,660 and 2,650 per second), and then 2,048 callers of background puts (78,000 and 57,000 per second).

At 260,000 operations per second, three of the four now miss the target. The program of the second measurement was not kept, so a regression cannot be told from a heavier load. The import is twice as fast as it was. The likely cause is that background work yields only in queues, and these are empty while the CPUs are merely busy. That was not profiled.

## Slow requests

Timestamps at each stage would cost every get some stores and a larger operation. The poller already visits exactly the operations that are slow, so it samples their stage. The price is a resolution of 24 ms.

The hottest keys come from the sample that already names the accounts, through 256 slots with a majority vote each. That allocates nothing per sample.
