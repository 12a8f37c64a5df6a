# Machines that their hosts slow down

## Problem
In [the first run at the full size](fleet-time-budget.md), hosts took over 35% of the time of about one server in seven, and up to 67%. Nearly all errors and the slowest calls came from those machines, in three ways:

- Placement estimated a load from rates, and a capacity from the number of CPUs. The slowest cell served the least, so it got the ranges of others: 46 of 480 moves in 200 s went there, and most came back.
- A client avoided a cache only after a hedge had won. A slow cache asks for a send interval of 50 to 150 ms, and a call that waits for it has no attempt to hedge.
- Checks rotated over all three witnesses, so a slow one delayed two thirds of its cell's gets. It also made the other caches' calls late, and so raised their send intervals.

## Placement
A store reports its steal, and its capacity shrinks by that share. The mean rises within 10 s and falls within a minute, because a host takes little from a machine that has just been relieved. Steal is the only such cause that it measures: a slower processor still counts as a whole one.

In [the second run](fleet-time-budget.md#second-run), the cell that took the most had a slow disk. So a cell with a store that is unfit to lead takes no load. The two changes ran together with others, so the gain of each is unknown.

That run still moved 250 ranges. A mean write wait of 15 ms counts as saturation, and a busy host or a lost zone causes one at any load. After 10 s, such a cell gave ranges to any cell with a fifth less utilization, which the noise of steal alone provides. Now waiting writes do not count while a store of the cell is suspect, unfit to lead or loses 20% to its host, unless the cell has 1.5 times the others' utilization, as in a flood. A cell beyond 70% of its capacity without the steal gives up load as before.

## Caches and witnesses
The model of one cell behind proxies, at an eighth of the size. Its get p99 is 55 to 90 ms. Then a host takes 55% of one cache's and its witness's machine, in slices of 3, 10 or 25 ms. The table has the get p99 in ms of those three, with two seeds.

| Rule, with those above it unless it says otherwise | Seed 1 | Seed 2 | Mean |
| --- | --- | --- | --- |
| Only hedges | 144, 281, 209 | 151, 162, 511 | 243 |
| A penalty for a cache with 140% of the others' latency plus 10 ms | 91, 129, 182 | 113, 154, 135 | 134 |
| Instead, one probe every 250 ms | 151, 120, 161 | 86, 128, 104 | 125 |
| From 120% plus 8 ms on | 89, 101, 133 | 95, 130, 141 | 115 |
| **The slow witness is the spare, with the same probes** | 79, 93, 119 | 87, 93, 107 | 96 |

A client compares only means of 64 replies or more, of which the last is under 0.5 s old. Without that, a handshake in the first sample moved the keys of idle clients. With it, three seeds gave 99 to 119 ms for slices of 10 ms, and a client with few calls per cache gains nothing.

After each penalty, the cache got its whole share for one round trip. A client avoids a cache only while two others are healthy, so a cell of three never loses more than one this way. The keys of an avoided cache miss in the others at first.

### Two slow caches, or one after the loss of a zone
The model of six cells, in which hosts take 55% of four caches' machines, two of them in one cell. The figures are the get p99 in ms, of three seeds or of six.

| When a client avoids a cache beside only one healthy other | All zones | A zone lost, at 60% of the load | One cell of equal caches that is near its capacity |
| --- | --- | --- | --- |
| Never | 148 to 194 | 201 to 294 | 104 to 133 |
| At 1.5 times the usual threshold | 114 to 132 | 135 to 164 | 120 to 196 |
| At 2 times | 135 to 167 | 152 to 198 | 121 to 185 |
| At 2.6 times | 154 to 165 | 167 to 254 | 112 to 177 |
| At 1.5 times, with 1.5 times the other's send interval | 131 to 171 | 193 to 213 | 126 to 216 |
| **At 1.5 times, with a longer interval, if the cell has no third responsive cache** | As the first row | 124 to 241 | As the first row |

**Wrong guess:** that the rising latency of the last cache would limit what it gets. Its mean lags, so noise among equal caches sent all calls to one. The kept rule matters most where the slow cache cannot carry half of its cell: with 70% steal, 70% of the load and a lost zone, the failures of 3 s fell from between 308 and 1,839 to none, and the p99 from about 950 to 210 ms.

### Earlier hedges
The same model, with the steal of 18 machines of the second run, from 3 to 55%. Three seeds each. None of these was kept, because the gains are within the scatter or cost 5% more load.

| A client hedges | Get p99, ms | Attempts per call |
| --- | --- | --- |
| After 8 mean deviations, or a silence of 3 mean latencies, as now | 130 to 147 | 1.02 to 1.04 |
| After 4 deviations | 126 to 141 | 1.05 to 1.06 |
| That, without the wait for a further send interval | 128 to 152 | 1.09 to 1.10 |
| After a silence of 2 latencies | 117 to 137 | 1.02 to 1.03 |
| After a silence of 1 | 112 to 133 | 1.07 to 1.08 |

## Memory for gets
One cell of real processes with colocated caches had two CPUs per machine, 4 million keys and four proxies. A real-time process took a share of each CPU, in slices with a mean of 8 or 25 ms. Each figure is from one run.

| Hosts take | Slices | Arrivals/s | Errors before | After | Get p99, ms |
| --- | --- | --- | --- | --- | --- |
| 55, 15 and 10% | 8 ms | 80,000 | 0 | | 60 |
| 55, 45 and 10% | 8 ms | 80,000 | 0 | | 63 |
| 55, 45 and 10% | 25 ms | 100,000 | 432 | 0 | 147; 141 |
| 60 and 25%, and the third machine is paused for 10 s | 25 ms | 60,000 | 3,652 | 0 | 190; 190 |

All those errors were refusals for memory. A page reserves 512 KiB, and waits for it without an error. So when slow commits held 200 pages at their barriers, they took the cache's whole budget for clients, and the gets of every account were refused. A large reservation now leaves up to a fifth of the budget.

The first version of that rule scaled with every request's size, so an HTTP request of 20 KiB needed 2.6 MB free. An earlier bug's script showed the cost: behind a slow link to the stores, 500 callers filled the budget, and a quiet tenant's puts were refused in 12 to 51% of its calls instead of at most 2%. The rule now starts at 128 KiB, and four runs had no such refusal.

## Proxies
A proxy's two loops were saturated at 60,000 calls per second once its host took 60%, and its goodput then fell to a quarter. Calls waited in its sockets for their whole timeout, which the proxy cannot see, so it served calls whose callers had given up. A client now refuses new calls while the replies show such a backlog, and a proxy has a loop for every two CPUs. On loopback, with 60,000 arrivals per second and a proxy that was stopped for 17 of every 20 ms, both together raised the goodput from 21,000 to 43,000 in single runs.

More loops wake each other for fewer calls. These are single runs on loopback, with four cells:

| Loops | Proxy µs per call | With polling at 0.5 ms | At 1 ms |
| --- | --- | --- | --- |
| 2 | 21 | 18 | |
| 4 | 32 | 25 | 22 |

Polling by the rate of input alone would slow a sequential caller down to one call per two polls. So a loop polls only with 64 calls in progress. Where calls take 3 ms, four loops therefore cost 31 µs, which is the price of their headroom.
