# The packet budget

## Problem
In [the first run](fleet-runs.md#run-1-one-cell) of the fourth version, 2,000 direct clients had 32% errors. The third version had none on the same machines.

Each client derived its send interval from its own wait in the network, beyond 25 ms. But a get passes the packet queues of the caches' machines six times, and the client saw only two of them. By the time it slowed down, the caches' calls to their stores waited for over 50 ms, so their credit shrank and they shed. The shed calls were repeated without any budget, because the limit of their account was meant to bound them, and `main` has thousands of accounts with one call each. A cache read 119,000 messages per second for 80,000 arrivals.

Three rules paced a client: a delay of up to 12 ms that followed the latency of gets, that interval, and a flag for more than eight senders.

## Options
| Option | Result |
| --- | --- |
| A fixed number of packets per machine | Not built. The test machines carry 45,000 to 106,000 per second, depending on the number of peers, and loopback several times as many. |
| The client's wait, with a lower threshold | 87 to 112 ms instead of 160 in [the first model](fleet-shapes.md#tried-and-not-kept). Each of 2,000 clients has a few noisy samples per second, which include its own machine's delays. |
| The lateness of the cache's loop | [Dropped earlier](admission.md#steps). It does not see the kernel's queues. |
| **The cache's own calls** | Chosen. A loop has hundreds of samples per second, they pass the same queues, and all its clients get one answer. |

The budget replaces all three rules. The interval also holds replies and stretches the intake, because half of a cache's packets go to witnesses and stores, and their number follows its iterations.

## Each change in the model
The model with [the measured costs](fleet-runs.md#run-1-one-cell), at half the size, in one seed. It reproduces the collapse. The times are the get p50 / p99 in ms.

| Build | 125 clients | 2,000 direct clients, 2 to 5 s after a tenfold rise |
| --- | --- | --- |
| Before | 36 / 72 | 388 / 1,820, 16,931 errors |
| The interval and held replies | 41 / 84 | 190 / 1,455, 1,006 errors |
| That and the longer intake | 37 / 85 | 153 / 1,130, 519 errors |
| That without held replies | 40 / 83 | 164 / 1,674, 9,532 errors |
| With jitter, smaller steps and one sample per packet | 27 / 64 | 165 / 1,495, 1,665 errors |

Without jitter, all clients came to send in the same 40 ms. With steps of 30% the interval swung between 50 and 230 ms.

## On machines
[Run 2](fleet-runs.md#run-2-the-packet-budget) had hosts that took up to 2.5 of a machine's 4 cores.

- **Wrong guess:** that a longer interval always shortens the wait. Behind proxies, 60 ms and 210 ms gave nearly the same wait, because the hosts caused it, and the second doubled the latency. So the interval may now be at most 5 times the wait, instead of 16.
- **Wrong guess:** that the interval makes a shrinking credit redundant. With the credit left alone, three runs of direct clients had 3 to 70% errors, and the run with it had 0.05%.
- The remaining collapse was the cache's loop, not its packets: 12 iterations per second, which read and shed. A shed call now draws on the retry budget unless its account is waiting for credit anyway.

With those three changes together, [run 3](fleet-runs.md#run-3-bounded-retries-five-machines-and-faults) had no error. They were not measured apart.

A hedge could not get credit while requests waited for the interval, so a lost datagram waited for its timeout. It may now start a packet. That made 9 to 15% of the calls of a few senders hedges, in the scaled models, so a hedge waits one interval longer unless the first cache is silent.

In run 3, a late call also had to wait for 32 packets of clients, and the factor was 8. With that, the scaled models, which have five senders, failed up to 9% of their calls. 4 packets and a factor of 5 pass them, and give 1,000 senders about the same interval.

## The budget of a front end
With a cache in each of 150 stores, 100 proxies get intervals of about 10 ms, so each would send 15,000 packets per second and receive 11,000. A cache's tunnel saturates at about that sum, and no cache can see the queue on a proxy's machine. The client now runs the same `PacketBudget` over the round trips to all its caches. Their median leaves out one slow cache or cell, which was the fault of the clients' former rule, and a proxy has thousands of samples per second.

The model has an eighth of the cells and of the speed. The times are the get p50 / p99 in ms.

| Front ends | Without its own budget | With it |
| --- | --- | --- |
| 13, whose packets cost what the caches' do; one seed | 35 / 81 | 31 / 71 |
| 13, with twice the cost per peer and 25% steal; three seeds | 100 to 104 / 521 to 598, up to 237 errors | 36 to 37 / 98 to 103 |
| One, with idle caches and three times the cost per peer; three seeds | 161 to 180 / 983 to 1,224 | 23 to 26 / 50 to 70 |

A bound of 18 ms, of 27 ms or none made no difference in the first row. The bound of 40 ms and the minimum of five cells are there so that a flood of one cell cannot delay the calls to the others for long, and so that one machine's clients never wait after a pause.

## Open
- A cache of version 4 sets no interval, so a new client slows down for it only after timeouts.
- A store whose host takes half of its CPU commits so late that its ranges' credit falls to the minimum. Writes then wait for seconds, and 0.1% were shed.
- The scaled shapes pass with seeds 1 to 3. With seed 4, that of 5,000 front ends fails 2 of 29,000 calls.
