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

## Slow requests

Timestamps at each stage would cost every get some stores and a larger operation. The poller already visits exactly the operations that are slow, so it samples their stage. The price is a resolution of 24 ms.

The hottest keys come from the sample that already names the accounts, through 256 slots with a majority vote each. That allocates nothing per sample.
