# Runs of the fourth version between machines

`benchmarks/fleet` ran all of them. The machines are nested virtual machines on shared hosts. Their traffic passes through a user-space tunnel on their own cores, and their processors differ by up to a factor of two.

## Run 1: one cell

**Question.** With one cell at 240,000 operations per second and 2,000 clients on 125 one-core machines: do the clients behind proxies have no errors and a get p99 of at most 150 ms, and does a generator's core carry its proxy? Do the errors of direct clients, which [the model](fleet-shapes.md) lacks, remain? Are caches better in the stores' processes or on machines of their own? Loopback cannot tell, because a packet costs a tenth there.

**Method.** A cell is six machines of four cores. *Separate* has three with a store, and three with a cache and a witness. The workload is `main` with 5 million keys, TLS, and caches for half of them. Each row is one run of 10 s after 6 s of warm-up, and no run had a violation. The echo is between generators and all six servers. *Steal* is the mean of the group of servers with the most, in cores.

| Layout | Clients | Errors | Get p50 / p99, ms | Echo p50 / p99, ms | Server µs per op | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| Separate | 2,000 behind proxies | 0 | 55 / 156 | 7 / 39 | 27 | 0.5 |
| Separate | 125 | 0 | 60 / 130 | 6 / 41 | 26 | 0.5 |
| Separate | 2,000 direct | 32% | 844 / 3,310 | 17 / 128 | 38 | 0.7 |
| Separate, third version | 125 | 0 | 50 / 118 | 7 / 40 | 26 | 0.6 |
| Separate, third version | 2,000 direct | 0 | 188 / 365 | 12 / 125 | 27 | 0.3 |
| Separate | 2,000 direct on five machines | 0.07% | 118 / 1,098 | 7 / 146 | 27 | 0.7 |
| Separate | The same behind proxies | 0 | 32 / 238 | 3 / 18 | 25 | 0.5 |
| Colocated | 2,000 behind proxies | 2.2% | 92 / 299 | 17 / 65 | 46 | 0.6 |
| Colocated | 2,000 direct | 25% | 721 / 3,899 | 60 / 188 | 57 | 0.6 |
| Colocated on three machines of eight cores | 2,000 behind proxies | 3.9% | 117 / 942 | 25 / 117 | 54 | 1.4 |
| The same | 2,000 direct | 66% | 2,097 / 4,915 | 56 / 211 | 184 | 0.6 |

A generator with its proxy used 0.48 of its core. Measured from outside, over the half minute of the direct run, the caches' machines were 77 to 80% busy. Their processes used 1 to 1.5 of the 4 cores, and packets took as much again.

**Colocation lost.** Its pinned loops poll, which was a quarter of the profile, and its other threads have a lower priority than the tunnel. One of the three large machines lost 3.3 cores to its host, so those rows say little.

**Calibration.** A cache's machine saturated at 106,000 packets per second with five generators and at 64,000 with 125, and was near that at 42,000 with fewer packets per peer. That gives about 5 µs per packet, 12 µs for a change of peer and 2 µs per KiB, where the model had 3, 2 and 2. With those costs and a witness on the same machine, the model has the collapse of direct clients.

## Run 2: the packet budget

**Question.** Does [the packet budget](packet-budget.md) end the collapse of 2,000 direct clients, and which of its parameters matter? The model's queues are a guess, and it answered differently at each scale. Do colocated caches recover without pinned, polling loops?

Each run restarted the caches, and lasted 7 s. A first attempt lost all but its last row to a fault of the script. The hosts were busier than in run 1.

| Clients | Variant | Errors | Get p50 / p99, ms | Median interval of two caches, ms | Steal |
| --- | --- | --- | --- | --- | --- |
| Proxies | 16 packets, factor 16; twice | 0; 0 | 112 / 348; 54 / 156 | 83, 149; 61, 23 | 1.1; 0.8 |
| Proxies | 6 packets, from 2 ms | 0 | 53 / 154 | 60, 21 | 0.8 |
| Proxies | 4 packets, from 1 ms, factor 32 | 0.02% | 94 / 242 | 210, 132 | 1.7 |
| Proxies | No longer intake | 0.04% | 52 / 137 | 46, 18 | 1.0 |
| Proxies | No held replies | 0.14% | 70 / 172 | 39, 39 | 1.4 |
| Proxies | With the client's old delay | 0.01% | 63 / 184 | 53, 25 | 1.8 |
| Direct | 16 packets, factor 16, credit left alone | 70% | 1,933 / 4,915 | 1,500 | 0.6 |
| Direct | That with factor 40 | 2.7% | 582 / 1,671 | 1,368, 1,095 | 1.2 |
| Direct | That without held replies | 11% | 672 / 2,851 | 1,500, 902 | 0.7 |
| Direct | With a shrinking credit | 0.05% | 295 / 1,147 | 713, 215 | 0.9 |
| Proxies | Colocated, with `--cache-threads 1`, on other machines | 0.07% | 51 / 287 | | 1.3 |

The errors behind proxies came with writes that waited for seconds, at stores whose hosts took over 1.6 cores. Without pinned loops, colocation took 28 µs per operation instead of 46.

## Run 3: bounded retries, five machines and faults

**Question.** Do direct clients stay clear of the collapse once their shed calls draw on the retry budget? Does one cell meet `loaded-fleet` with 2,000 clients on five machines? Do errors end within 2 s of each fault at 60% of the rate? One cell is the smallest cluster that has zones, and only separate machines make two caches carry the packets of three.

| Generators | Clients | Arrivals/s | Errors | Get p50 / p99, ms | Write p99, ms | Echo p50 / p99, ms | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 125 | Behind proxies; twice | 240,000 | 0; 0 | 45 / 109; 45 / 93 | 754; 156 | 6 / 38; 6 / 28 | 0.9; 0.7 |
| 125 | Direct | 240,000 | 0 | 168 / 348 | 360 | 7 / 69 | 0.5 |
| 125 | Direct, third version | 240,000 | 0.04% | 201 / 430 | 590 | 8 / 131 | 0.3 |
| 5 | Direct | 240,000 | 0 | 79 / 203 | 217 | 7 / 34 | 0.6 |
| 5 | Behind proxies | 240,000 | 19% | 71 / 2,163 | 2,130 | 4 / 25 | 0.6 |
| 125 | Behind proxies, with faults | 144,000 | 0 | 38 / 100 | 209 | 4 / 26 | 0.2 |
| 5 | Behind proxies, with a hot prefix | 344,000 | 4% | 50 / 1,409 | 1,819 | 3 / 18 | 0.4 |

The faults were the kill of a store for 5 s, the restart of a cache, and a pause of all processes of a zone for 10 s. That run read its written keys back, without a violation. No run met `loaded-fleet`.

With five generators, a proxy had one loop for 400 clients and 48,000 calls per second, at 25 µs each, while its host took up to 3.2 of 8 cores. The servers were half idle. The proxy now has a loop for every four CPUs.

## Run 4: eight cells

**Question.** Do eight cells serve 1,920,000 operations per second from 2,000 clients on 40 machines, with under 0.01% errors and a get p99 of at most 150 ms? Each proxy then has 24 caches, and two loops that divide them. Do the faults still cost no error when a zone has 16 machines, and can a hot prefix leave its cell?

Forty generators of eight cores, 40 million keys, and one run each. No run had a violation.

| Clients | Arrivals/s | Seconds | Errors | Get p50 / p99, ms | Write p99, ms | Echo p50 / p99, ms | Server µs per op | Steal, mean / most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Behind proxies, cold caches | 1,920,000 | 10 | 0 | 20 / 128 | 254 | 4 / 39 | 21 | 0.5 / 2.2 |
| [Direct](fleet-results/88x4-direct.json) | 1,920,000 | 10 | 0 | 81 / 307 | 332 | 5 / 57 | 22 | 0.4 / 1.4 |
| [Behind proxies](fleet-results/88x4-proxy.json) | 1,920,000 | 30 | 0 | 18 / 70 | 91 | 3 / 18 | 21 | 0.4 / 1.0 |
| [With faults](fleet-results/88x4-faults.json) | 1,152,000 | 38 | 0 | 16 / 87 | 126 | 3 / 23 | 28 | 0.4 / 1.7 |
| [With a hot prefix](fleet-results/88x4-hot.json) | 1,352,000 | 14 | 0.2% | 16 / 69 | 266 | 3 / 32 | 28 | 0.4 / 2.3 |

The third version had 0.29% errors and 100 / 582 ms with direct clients. Measured from outside during the third row, the median machine was 57% busy, and the busiest caches 78%. A proxy took 27 µs per call.

The faults were those of run 3, with the zone paused in all cells. 7.1 million keys were read back. No store was declared dead. When the zone resumed, one controller that had been paused with it logged four live nodes as suspect. The root exported 16 ranges for load in the first minute, and up to five during the faults.

The hot prefix took 200,000 ascending keys per second. Its fifth second had 37,163 refusals of that account, and its seventh and eighth 69 of another. The root exported 16 ranges meanwhile.

## Run 5: machines of one core, and five machines again

**Question.** Do 20 cells of one-core machines serve 15,000 operations per second each from a cold start, and the loss of a zone at 60%? That decides whether to try 1,000 machines. Does one cell meet `loaded-fleet` behind five proxies, now that each has two loops?

The results of the small generators exceeded a transfer limit and were lost. The five large ones had hosts that took up to 4 of 8 cores, and the servers' up to 2.3 of 4. Three runs behind proxies had 0, 7.8% and 0.6% errors, with a get p99 of 154, 1,704 and 1,245 ms, and at 360,000 they had 40%. Direct clients had none, at 116 / 336 ms. At 240,000, all errors were those of one generator whose host took over 3 cores, so that both loops of its proxy were saturated. Generators that lost under 1 core had a p99 of 30 to 130 ms per second in the third run.

## Run 6: the same again

**Question.** That of run 5. Also: does a proxy that paces its intake and holds its replies carry a large front end?

A cell of small machines is nine with one role each. Twenty cells had 20 million keys and 60 generators of one core. A cold start has the whole rate from its first second, which counts. No run had a violation.

| Clients | Arrivals/s per cell | Seconds | Errors | Get p50 / p99, ms | Echo p50 / p99, ms | Steal of a cache |
| --- | --- | --- | --- | --- | --- | --- |
| [492 behind proxies](fleet-results/240x1-cold-proxy.json), cold caches | 15,000 | 14 | 0 | 59 / 348 | 3 / 58 | 0.21 |
| [492 direct](fleet-results/240x1-cold-direct.json) | 15,000 | 14 | 1.1%, nearly all in the first 5 s | 106 / 2,851 | 3 / 66 | 0.22 |
| [60 direct](fleet-results/240x1-cold-600.json) | 30,000 | 14 | 0 | 57 / 270 | 4 / 63 | 0.22 |
| [492 behind proxies, a zone paused for 12 s](fleet-results/240x1-zone.json) | 9,000 | 20 | 20 calls, from 2 s after its return | 37 / 311 | 3 / 49 | 0.20 |

The generators had no idle time in the first three rows. The five large generators ran both proxies alternately, 10 s each and without errors:

| Proxy | Get p50 / p99, ms | Proxy µs per call | Most steal of a cache | `loaded-fleet` |
| --- | --- | --- | --- | --- |
| Paced | 19 / 89; 12 / 51; 13 / 70 | 25.1; 26.5; 25.7 | 1.7; 2.6; 0.9 | Missed |
| Not paced | 11 / 47; 14 / 84; 22 / 80 | 28.4; 27.4; 27.1 | 0.3; 2.3; 1.5 | Met in the first |

The one run that met the limits is the one with quiet hosts. On loopback, at 48,000 calls per second, single runs separated the two changes:

| Proxy | 16 clients: µs per call, get p50 in ms | 400 clients |
| --- | --- | --- |
| Not paced | 24.4, 0.6 | 26.0, 0.6 |
| A paced intake | 17.4, 1.4 | 22.1, 1.9 |
| That and held replies | 16.3, 2.2 | 22.0, 3.4 |

Only the paced intake was kept.

## Run 7: 500 machines of one core

**Question.** Do the results of 20 cells hold for 76, where each proxy has 228 caches and nearly each request a packet of its own?

Only 500 machines were available. They formed 39 cells with 40 million keys, and 149 generators. No run had a violation.

| Clients | Arrivals/s per cell | Seconds | Errors | Get p50 / p99, ms | Echo p50 / p99, ms | Steal of a cache |
| --- | --- | --- | --- | --- | --- | --- |
| [492 behind proxies](fleet-results/500x1-cold-proxy.json), cold caches | 15,000 | 14 | 2.9% | 139 / 2,687 | 4 / 61 | 0.23 |
| [492 behind proxies, a zone paused for 10 s](fleet-results/500x1-zone.json) | 9,000 | 20 | 371 calls | 62 / 664 | 3 / 54 | 0.22 |
| [149 direct](fleet-results/500x1-cold-30k.json) | 30,000 | 14 | 0.14% | 117 / 1,114 | 5 / 68 | 0.27 |

**The target is missed.** In the first row, every generator had errors in the first 5 s, while it opened 117 connections with no idle time on its core. Most of the later ones were those of one generator. The network also delays the first packet on an idle link beyond 256 machines, and that was not told apart. The second version had 13% errors at 20,000 per cell, and 6% after 30 s.

Four calls failed during the zone's pause, 2 s after its start. The other 367 followed its return, and 361 of them were arrivals that a generator was too late to send. Another 419 calls of the warm-up failed. The second version failed 26 to 43% after the loss of a zone, at twice this rate.

The monitor's echo sends each generator's 118 packets per second to random servers, which is 6% of its packets.

## Run 8: a rehearsal of the full size

**Question.** Does a generator of eight cores carry 60,000 calls per second with its proxy, so that 100 suffice? Do two cells with the full size's 80 million keys each have no errors when a zone is cut off in the network, which loopback cannot do? Do the import, the partition and the transfer of results work as scripted?

Two cells took 160 million keys in 135 s, and had eight generators. No run had a violation.

| Run | Arrivals/s | Errors | Get p50 / p99, ms | Median generator's get p99, ms |
| --- | --- | --- | --- | --- |
| `main` | 480,000 | 9%, all of one generator | 24 / 2,621 | 88 |
| `main` | 720,000 | 8%, all of that generator | 30 / 4,129 | 116 |
| A kill, a restart and a zone cut off for 12 s | 288,000 | 0.01% | 19 / 250 | 102 |
| A hot prefix, without that generator | 427,000 | 0.4%, refusals | 15 / 60 | 59 |

That generator's host took 63% of its time throughout, so both loops of its proxy were saturated. The others lost 6 to 30%. Later runs therefore weight the generators by their steal. The errors among the faults were refused writes, 2 s after the store's return and 5 s after the cut, when [commits were slow](slow-commits.md). The tunnel is one thread, and took a whole core of each cache's machine.

## Run 9: the layout, and held replies in the proxy

**Question.** With the tunnel limited to one core per machine, do twelve machines serve 100 senders better as four cells with colocated caches than as two with separate ones, and with how many loops? Does a proxy save CPU by holding replies when calls take 20 ms, which they do not on loopback, and does it need four loops?

Twelve machines had 20 million keys, and 2,000 clients on 100 generators of one core. Each row is one run of 6 to 10 s, without a violation. The script stopped the servers in the last moments of the rows with an asterisk, so their errors say nothing.

| Layout | Arrivals/s | Errors | Get p50 / p99, ms | Median generator's get p99, ms | Server µs per op |
| --- | --- | --- | --- | --- | --- |
| Separate; twice | 480,000 | 0; 0 | 45 / 184; 43 / 143 | 160; 113 | 24; 25 |
| Colocated, one loop; twice | 480,000 | 0; 0 | 31 / 131; 36 / 303 | 87; 180 | 27; 27 |
| Colocated, two loops | 480,000 | 0 | 37 / 266 | 121 | 31 |
| Colocated, two pinned loops that poll | 480,000 | * | 37 / 195 | 114 | 44 |
| Separate | 720,000 | * | 49 / 180 | 127 | 19 |
| Colocated, one loop | 720,000 | 0 | 45 / 315 | 107 | 20 |
| Colocated, two loops | 720,000 | * | 43 / 279 | 162 | 22 |

In every row the tunnel of each cache's machine took 1.0 to 1.25 cores, for 23,000 to 32,000 packets per second in both directions together. The packet budget holds it there, at any rate of requests. The colocated layout halves the requests of a cache but doubles a generator's packets, and its p99 came from generators without idle time.

Four generators of eight cores then ran three proxies alternately, twice each, at 60,000 calls per second and a median latency of 10 ms:

| Proxy | Proxy µs per call | Generator µs per call | Get p99, ms |
| --- | --- | --- | --- |
| Two loops | 19.6; 19.5 | 33.8; 33.7 | 31; 40 |
| Two loops that hold a reply for an eighth of its latency | 18.3; 18.6 | 31.6; 32.5 | 54; 46 |
| That with four loops | 24.6; 26.3 | 30.0; 31.6 | 51; 34 |

Holding saves 5%, and was not kept. Further loops wake each other for fewer calls.

## Run 10: the full size

**Question.** Do 25 cells on 600 cores serve 6 million operations per second on 2 billion keys, with under 0.01% errors and a get p99 of at most 150 ms? Where does the time go? Do errors end within 2 s of each fault at 60% of that rate, what rate do 2,000 direct clients get, and at what rate does it break? No smaller cluster has both 100 senders per cache and 75 caches per sender, or a host as bad as the worst of 150.

[The time budget](fleet-time-budget.md#first-run) has the results.

## Run 11: four cells with the changes for slow hosts

**Question.** Do [the changes for slow hosts](slow-hosts.md) and the import from the caches' machines work on machines, before they cost a run at the full size? Does a generator with fewer loops lose less to its host? Do colocated caches, which no longer poll while the packet budget paces them, now cost what one unpinned loop does?

Four cells had 80 million keys, 320 clients on 16 generators without weights, and 960,000 arrivals per second for 10 s. The import took 31 s at most. No run had a violation.

| Layout | Generator's loops | Errors | Get p50 / p99, ms | Get p99 of the median generator; of the last | Server; generator µs per op |
| --- | --- | --- | --- | --- | --- |
| Separate; twice | 7 | 0.03%; 0.005% | 19 / 541; 16 / 352 | 50, 48; 999, 770 | 25; 33 to 35 |
| Separate; twice | 4 | 0; 0 | 18 / 344; 17 / 252 | 58, 51; 1,311, 614 | 24 to 25; 29 |
| Colocated | 7 | 0.0005% | 19 / 217 | 58; 483 | 36; 33 |

Caches whose hosts took over half of their time got a tenth of their share, and their cells had no error. All errors, and the p99, were those of generators that lost 40 to 54%. With 16 senders the packet budget seldom paces a cache, so the colocated loops still polled.

## Run 12: the full size again

**Question.** That of run 10, whose run of 60 s was lost, now with those changes.

[The time budget](fleet-time-budget.md#second-run) has the results.

## Run 13: 500 machines of one core again

**Question.** Now that a client is served after one handshake, does the cold start of run 7 have no errors, and does a paused zone cost none after 2 s? Generator 0 no longer reads the metrics of all nodes, which took its core in that run.

| Clients | Arrivals/s per cell | Seconds | Errors | Get p50 / p99, ms | Echo p50 / p99, ms | Steal of a cache |
| --- | --- | --- | --- | --- | --- | --- |
| [492 behind proxies](fleet-results/500x1-second-cold15.json), cold caches | 15,000 | 14 | 0.63% | 98 / 1,982 | 4 / 63 | 0.23 |
| [492 behind proxies, a zone paused for 10 s](fleet-results/500x1-second-zone.json) | 9,000 | 22 | 176 calls | 49 / 487 | 3 / 46 | 0.22 |
| [149 direct](fleet-results/500x1-second-cold30.json) | 30,000 | 14 | 0.09% | 91 / 958 | 4 / 62 | 0.26 |

**Both are still missed,** and no run had a violation. The cold start had 93 errors after its sixth second, and none after its ninth. The generators had 4% idle time, and the slowest 1% of gets spent 1.3 s in failed attempts. The tunnel took 46% of a cache's machine and 36% of a generator's, of which an idle generator's echo requests caused up to 18 points. The zone's errors were refusals 4 to 13 s after its pause began. No controller named a node outside that zone as unreachable.

## Run 14: colocated caches on busy hosts

**Question.** A pinned loop now polls only when it is nearly saturated, if its host takes 12% or the packet budget paces it. Does the default layout then cost what one unpinned loop does?

Four cells of three machines took 480,000 arrivals per second from 160 clients behind eight proxies. The layouts alternated, for 10 s each. No run had an error or a violation, and **all four met `loaded-fleet`.**

| Layout | Get p50 / p99, ms | Write p99, ms | Echo p50 / p99, ms | Server µs per op | Steal |
| --- | --- | --- | --- | --- | --- |
| [The default](fleet-results/20x4-colocated.json), two pinned loops | 10 / 39; 11 / 35 | 59; 55 | 3 / 15; 3 / 23 | 39; 39 | 9%; 16% |
| [`--cache-threads 1`](fleet-results/20x4-one-loop.json) | 9 / 28; 8 / 22 | 38; 32 | 2 / 15; 2 / 12 | 26; 26 | 10%; 7% |

**It does not.** The default no longer has errors, but with few senders the packet budget seldom paces, and a loop on a quiet host still polls. Two loops also send a quarter to a half more packets than one. A better signal would be the round trip to the witnesses, since polling saves 0.1 ms of 2. It was not built.

**A wrong guess** on the way: that a paced loop should never reserve its CPU. The reservation also enables the offload of pages, and without it the goodput of one machine beyond its capacity fell from 77,300 to 59,800 per core.

## Run 15: the full size with colocated caches

**Question.** Do 50 cells of three machines in the default layout serve 6 million operations per second on the same 600 cores, with under 0.01% errors and a get p99 of at most 150 ms? They halve the load of a store and need no fetch between machines, which [removes the refusals of slow stores on loopback](slow-hosts.md#memory-for-gets). But each proxy has 150 caches, which only the model has tried with [a front end's own packet budget](packet-budget.md#the-budget-of-a-front-end). Do the generators' weights end their errors? Do errors end within 2 s of each fault at 60% of the rate, and do ranges stay where they are? What rate do direct clients get without errors, and how fast do 50 real cells scatter ranges? No smaller cluster has both 100 senders per cache and 150 caches per sender.

[The time budget](fleet-time-budget.md#third-run) has the results, and [another entry](scatter.md#on-machines) those of the scatter. The run took 260 core-hours.

The default layout took 32 µs per operation, now that a loop with distant peers polls only when it is nearly saturated. In run 9, with as many senders and the same load per machine, it took 44 with polling, 31 with two unpinned loops and 27 with one. Those were other hosts.

**The option not run:** 25 cells with separate caches again. The budget allowed one cluster, and a second import would have taken the time of the faults.

## Run 16: two cells of six machines

**Question.** What do cells of six machines in the default layout, with position holders, cost at 240,000 operations per second each from 100 proxies? At 60% of that, how many of 200,000 ascending keys per second do they serve, and which thread or queue is the limit? Do the cache's two pinned loops leave the hot range's leader too little CPU? Loopback has neither the cost of a packet nor the tunnel's thread, and two cells are the fewest between which a range can move.

Runs 16 to 23 had 80 to 100 generators of one core, each with a proxy, and 40 or 80 million keys per cell. None had a violation.

| Cache's loops | Load | Errors | Get p50 / p99, ms | Server µs per op | Flood served from second 5 |
| --- | --- | --- | --- | --- | --- |
| Two, pinned | 480,000 | 0 | 42 / 101 | 34 | |
| One, not pinned | 480,000 | 0 | 43 / 128 | 31 | |
| Two, pinned | 288,000 and the flood | None of others | 40 / 131 | 46 | 89,000 per second |
| One, not pinned | 288,000 and the flood | None of others | 45 / 190 | 43 | 127,000 |

The hosts took 2 to 4%. Each cache of the flooded cell read 13,000 packets per second, although its send interval of 32 to 88 ms allowed about 3,000. Half of all misses went to another machine.

## Run 17: what limits a hot range between machines

**Question.** Which change raises the rate of the hot range in run 16, and which lowers the packets of the main job? The candidates are no moves for load, a sender that keeps its interval beside a blocked flow, a larger window of the range's log, replica hints, clients that avoid the caches of the flooded stores, longer rounds and a longer send interval. A throwaway build switches them at run time, and times the stages of a commit.

The flood got 115,000 to 170,000 per second, and 170,000 without any other load. The order of the variants followed the hosts, which took 9 to 20%, so single runs decided nothing. In the leader, a write took about 45 ms to commit, and 26 to 131 ms to be applied. The first run was lost, because the generators waited for the import with a timeout that was meant for a run.

## Run 18: the stages of a hot range's apply jobs

**Question.** In run 17 the flood's writes waited longest to be applied, although that takes a third of a core. What do the apply jobs wait for, and do larger jobs help? One cell suffices, with the 100 senders that load its tunnels.

The jobs of a replica ran for 0.3 to 1 s per second, with about a third of a core of work. A trace had no sleep and no write stall in them. The store's loop had waited for a CPU as long as it had run, and the workers 1.6 times as long, with 0.8 cores idle. The tunnel's two threads run at a higher priority. Jobs of 8 MiB did not help reliably: six runs had 95,000 to 145,000 per second.

## Run 19: the candidates, switched at random

**Question.** Runs 17 and 18 differ more by their hosts than by their variants. What does each candidate gain if all machines switch it on or off at random every 3 s within one long run? The new candidates are loops that are not pinned, and prefetches for large batches.

One cell had the flood for 56 periods. The table has a least-squares fit over the last 2 s of each, with standard errors. With nothing switched on, the flood got 103,000 per second, and the others had a get p99 of 171 ms.

| Candidate | Flood, thousands per second | Others' get p99, ms | Kept |
| --- | --- | --- | --- |
| Replica hints, with hints away from the flooded stores' caches | **+42** ± 6 | +11 ± 13 | Yes, the second part as a flag in replies |
| The sender keeps its interval beside a blocked flow | **+13** ± 6 | **−54** ± 13 | Yes |
| A send interval of at least 40 ms | +13 ± 6 | −16 ± 13 | No; see run 21 |
| A range's log aims at 150 ms instead of 50 | +5 ± 5 | +27 ± 12 | No |
| Rounds of 10 ms | −1 ± 6 | +20 ± 13 | No |
| Prefetches for the retry lookups of large batches | −2 ± 6 | −1 ± 13 | No |
| Loops that are not pinned | −4 ± 6 | +32 ± 13 | No |
| No apply jobs of the flood on the loop | −8 ± 5 | +1 ± 12 | No |
| Apply jobs of 8 MiB | −11 ± 5 | +23 ± 12 | No |

**Wrong guess:** that the pinned loops starve the leader, as run 16 seemed to show.

The main job at 240,000 per second ran for 33 periods. Replica hints saved 9% of the processes' CPU and 10% of the packets, rounds of 10 ms saved 5% and 11%, and an interval of 25 ms saved 3% and 17%. None changed the p99 by more than its noise. Only the hints were kept, because they need no new signal between a cache and its store.

## Run 20: clients that leave the flooded machines

**Question.** With the reply flag, the hints and the sender's fix, and with the controllers free to move ranges, how much of the flood do two cells serve from its fifth second on? Does a longer send interval, intake or round add anything to that?

Without moves for load the flood got 145,000 per second, and the flooded caches still took 55% of its puts. With moves it got 84,000, while the cell sent 180 MB/s of snapshots. An interval of at least 40 ms added 39,000 ± 13,000, and 28 ± 10 ms to the others' get p99. The longer intake, rounds and windows changed nothing.

## Run 21: no copies beside the flood

**Question.** In run 20 a flooded cache that stood in for a slow one drew the whole flood, and copies of other ranges halved its rate. What do two cells serve without those two defects, and with fewer packets from a stricter packet budget?

| Run | Flood served from second 5 | Others' errors | Their get p99 in the median second, before and during, ms |
| --- | --- | --- | --- |
| 25 s | 100% | 0 | 88, 109 |
| 20 s, with another account | 98% | 0 | 78, 111 |
| 117 s, with the variants switched at random | 98% | 0 | |

The flooded machines lost 0 to 6% to their hosts, and had 1.2 cores idle. The limit was then the other three caches. A commit took 12 to 17 ms, and applying it 2 to 11. The interval of 40 ms added 12,000 ± 6,000 per second. It was not kept, because it would delay every call of a flooded cell on a network without queues too. A stricter packet budget gained nothing.

## Run 22: affinity between machines

**Question.** A cache offers [affinity](colocation.md) only from 40,000 requests per second and loop on, which no fleet reaches. With it, a proxy would need two of a cell's six caches. Does that lower the packets and the get p99 at the full rate?

**It does not.** Offers were on and off for 12 s in turn, five times each. The packets of servers and proxies and the get p99 stayed within their noise, and the hit rate was about 8 points lower with them. How many proxies took up an offer was not measured. With offers, the flood got 112,000 per second, and 25,000 calls of others failed.

## Run 23: a rehearsal

**Question.** In run 22, two of the three caches beside the flood lost half of their time to their hosts, and other accounts failed. Do they still, now that a slow cache does not count as a replacement? Do the scripts of the full size work with the newest build, faults and read-back included?

The scripts worked, and the question stayed open: the hosts took 14 to 65% of five of the flooded cell's six machines, so the cell was saturated without the flood. Three floods were 48, 17 and 7% served, and 235, 1,173 and 95 calls of others failed. Below 30,000 writes per second a range does not count as dominant, so other ranges were copied in the last two. The loss of a zone then failed 0.6% of the calls of a run of 45 s.

## Run 24: the full size in cells of six

**Question.** Do 25 cells of six machines in the default layout, with position holders, serve 6 million operations per second on 2 billion keys, with under 0.01% errors and a get p99 of at most 150 ms? At 60% of that, how much of the hot prefix do they serve, in two different cells, and what do a store's death and a zone's loss cost? No smaller cluster has both 106 senders per cache and 150 caches per sender, or 25 cells' draws of busy hosts.

[The time budget](fleet-time-budget.md#fourth-run) has the results. The run took 257 core-hours, and runs 16 to 23 together 120.
