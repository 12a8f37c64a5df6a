# Keeping the load generator out of the latency

## Problem
The get limit is 5 ms at p99, and latency counts from the scheduled send time, so any delay in the
generator is charged to the servers. It must offer 800,000 operations per second with 256 clients
and the checker on.

The runs below use 99% gets on 200,000 cached keys, TLS, the generator on 14 cores and the servers on
12. Other jobs ran on the same cores throughout, so the delays are upper bounds.

## Throughput
The generator sustained 800,000 operations per second in two runs, at 12.5 and 12.1 µs per operation,
with its 10 loops saturated (send delay p99 92 and 13 ms). In seven runs with more interference it fell
behind. It has not been measured on 20 idle cores, or with `main.json` above 300,000 per second.

## Number of loops
Saturated loops beside idle cores suggested more loops. At 600,000 per second, two rounds:

| Loops on 14 cores | Send delay p99 | CPU per operation |
| --- | --- | --- |
| 10 | 2.7, 5.3 ms | 14.8, 14.5 µs |
| 12 | 6.5, 7.9 ms | 15.4, 15.5 µs |
| 14 | 8.3, 10.8 ms | 15.9, 16.0 µs |

More loops were worse, probably because the collector's mark workers take a quarter of the cores.
The default stays at three quarters.

## Garbage collection
I expected marking to take a millisecond or two, since the large tables hold no pointers. It takes 18 to
48 ms at this rate. With a ballast of 1 KiB per operation per second it ran every 1.3 s, which is 1.5
to 3.5% of the time and so inside the p99. With 6 KiB it runs every 7.2 s, about 0.5% of the time. The
send delay p99 was then 5.3 and 3.6 ms, no different within this noise; the change stays for the
arithmetic, at the cost of up to a 32nd of the machine's memory.

## Falling behind
At first an arrival was dropped only when it was a whole timeout late. A starved generator then sent
requests with almost no time left, and goodput fell from 237,000 to 39,000 per second within 5 s.
Arrivals are now dropped, as `unsent`, at a fifth of the timeout, and a starved generator keeps a
steady rate.

## A second pass, with `main.json`
The generator took 19 to 21 µs per operation at 250,000 per second with 256 clients, on 9 or 10 cores of a shared machine. Its profile was
flat, and made of cache and TLB misses. Runs of one binary differ by 20% there, so the table gives shares of one profile before and after.

| Change | Before | After |
| --- | --- | --- |
| The checker's states are in open-addressed shards, with neighbouring keys in adjacent slots | Go maps and the filter, about 11% | 4 to 6% |
| A peer's pending calls are in a table indexed by the call ID | about 4% | 1 to 2% |
| A get reuses its operation, its reply and its callback, and a page its buffer | `mallocgc` 7%, with the preload | 450 bytes of garbage per operation |
| The heap has huge pages | not measured alone | |

Together, in alternating runs: 21.3, 19.5, 19.6 before, and 19.7, 16.8, 18.7 after, with a send delay p99 of 0.3 ms in most runs. The quietest
run took 15.7. The later runs include the decoding of columnar pages, which is 5%.

On 8 cores, at the rates per core of 600,000 and 900,000 per second on 20, it took 19.0 µs with a send delay p99 of 0.8 ms, and 16.0 and 15.3 µs with 1.5 and 17 ms.
So near 900,000 it adds to the tail. It has not been measured on 20 idle cores.

The gain is less than I expected. A saturated generator fell from 18.9 to 15.1, but one with idle time spends 55% in the kernel: 31% sends
datagrams, which on loopback includes their delivery and the server's wake-up, 9% sleeps, and 10% polls and receives. With a packet for each
request, about 8 µs is the floor. The checking of pages is another 13 to 15%.

What failed:
- Sleeping for the whole poll interval instead of until the next arrival saved 6%, and raised the send delay p99 from 0.18 to 0.32 ms. It is not used.
- A fixed headroom of 2 GiB made short runs worse. The first touch of memory is slow in a virtual machine, so a generator on a fresh heap started with a
  backlog of up to a second. The headroom follows the rate, and is touched before the run.

## A third pass: the pages

With 40,000 operations per second on each generator CPU, which is 800,000 on 20, pages were 25% of the profile: 4 objects per operation, at 800 ns each. Nothing else
of the generator's own exceeded 4%. Sampling the pages was ruled out, because a scored run checks all of them.

| Change | Gain by itself |
| --- | --- |
| The checker remembers each encoded chunk's objects by a hash, and repeats only the rules that depend on time | `BenchmarkPage`, 1,000 objects seen before: 929 to 75 µs, with the next two rows. Pages fell from 25% of the profile to 11%, of which half is chunks that it has not seen. |
| Digits and UUIDs are formatted a word at a time, and objects are decoded without a copy of the page | Not measured alone. A get's check, which shares only the decoding, was within the noise. |
| Omissions are sought with precomputed bounds, and a deleted key needs no text | 100 of 2,700 keys: 296 to 127 µs. 100 of 6,250: 232 to 93. |

Then the threads. Three alternating runs of 6 s on a 32-core EPYC guest with 0.1 to 0.3% steal: `--key-scale 0.1`, 400,000 per second, 128 clients on 10 CPUs, and servers on 12 others.

| Generator | µs per operation | Send delay p99, ms | Worst get p99, ms |
| --- | --- | --- | --- |
| Before | 18.9, 18.6, 17.9 | 0.54, 0.34, 0.27 | 10.5, 5.0, 4.5 |
| The changes above, 7 loops, pages checked on other goroutines | 16.5, 16.0, 16.2 | 0.82, 0.71, 0.82 | 5.6, 5.2, 5.4 |
| **9 loops that check their own pages** | 16.7, 16.6, 17.2 | 0.40, 0.44, 0.47 | 4.5, 4.6, 5.1 |
| That, with a locked thread per loop that sleeps without telling the runtime | 17.0, 16.5, 16.8 | 0.89, 0.77, 0.63 | 5.3, 4.9, 4.9 |
| That, with each thread pinned to a CPU | 16.7, 16.4, 17.1 | 0.44, 0.38, 0.45 | 4.6, 4.7, 4.7 |

A page that is checked at once is also checked more strictly, because fewer of its keys have been written meanwhile.

**Wrong guesses.** I expected pinning to matter, since a prototype had needed it. It changed nothing once the loops had idle time, so it is not in the code. And the 30 µs that the
generator took in earlier runs were no limit: a loop with few arrivals sleeps and wakes for each, and its cost per operation falls as the rate rises. I cannot explain why the second
row has a longer send delay than the first.

At full scale, in three runs of 5 s with `--key-scale 0.05`, caches in their own processes, and every answer checked:

| Arrivals per second | Generator CPUs, clients | µs per operation | Send delay p99, ms | The servers |
| --- | --- | --- | --- | --- |
| 600,000 | 15, 192 | 18.5, 18.1, 18.1 | 1.09, 0.82, 0.84 | 17 cores, get p99 8 to 10 ms |
| 800,000 | 20, 256 | 18.8, 16.5, 16.5 | 22.8, 1.62, 1.31 | 12 cores, saturated. They failed 10% in the first run, and nothing in the others. |

So it offers 800,000 per second, but about 1 ms of the get p99 is then its own. No cluster could yet show that rate within the limits, where replies would come in smaller batches.

## The generator's share of a get's latency

A throwaway patch timed how late each operation starts, and estimated how long each reply waits, from the middle between two polls to its callback. It switched the way in which a loop waits every second.
Two runs of 12 s at 240,000 per second, with 7 loops on 8 CPUs of a Xeon and 1.5 and 4.8% steal. Each cell has the p50, and the median of the seconds' p99, in ms:

| A loop without work | Late start | Wait of a reply | Get, all classes | Busy CPUs |
| --- | --- | --- | --- | --- |
| **Sleeps until the next arrival, for at most 150 µs** | 0.04, 0.36; 0.05, 0.87 | 0.06, 0.36; 0.07, 0.73 | 2.2, 3.5; 2.5, 4.5 | 3.3 |
| Polls | 0.00, 0.30; 0.00, 0.69 | 0.02, 0.30; 0.02, 0.65 | 2.2, 4.2; 2.4, 4.5 | 7.0 |
| Polls every 40 µs | 0.03, 0.34; 0.03, 0.73 | 0.04, 0.36; 0.04, 0.65 | 2.2, 3.5; 2.4, 4.7 | 7.0 |
| Sleeps for 100 µs | 0.10, 0.73; 0.10, 0.98 | 0.10, 0.61; 0.11, 0.77 | 2.5, 4.2; 2.5, 4.7 | 2.9; 3.3 |

So the generator adds about 0.1 ms to a typical get. Its own tail remains when it polls, so that is not from sleeping: the check of a large page takes as long, and so does steal. Both are independent of a
slow reply, and therefore add little to the p99 of gets. Polling did not lower that, and nothing was changed. That is 34,000 operations per second and loop, which would be 620,000 on 20 CPUs.
Six runs at 560,000 on an EPYC had 7 to 60% steal, and show nothing.

## No collection in a trial
At 600,000 arrivals/s the generator of 721eff7e collected eight times in 300 s, and each cycle made a second miss the limits. **This change is one of the measurement, and no gain of the servers.**

| Change | Gain by itself |
| --- | --- |
| Requests in flight own the texts of their keys, and two closures no longer make every write allocate | 198 to 134 bytes per operation, in heap profiles at 90,000 arrivals/s |
| A trial with `--server-cpus` touches 160 bytes per operation beforehand, up to a quarter of the memory, and turns `GOGC` off until they are used | No collection in 300 s at 590,000 arrivals/s, where the send delay had a p99 of 0.7 ms. A run with a long backlog still collects. |

The checker is unchanged, and pages are still verified on the loops: 0.16% of the sends were over 2 ms late, and only one of the eight worst windows of [the traced run](time-budget.md#the-fourth-table) was the generator's.

**160 bytes were too few.** Six runs of 300 s at 590,000 arrivals/s all had a bad second at 289 or 290 s, which is 97% of the trial. In a trial of 35 s at 110,000 arrivals/s, the generator allocated about 180 bytes per arrival and collected after 31 s. With 200 it did not collect.
The reserve is now 200 bytes, of which the cap leaves 173 in the full run on 125 GiB. That run has not been repeated, so it is unproven that the bad second is gone.

**A failure on the way:** `CloneVT` shares strings, so the in-memory target of the tests kept keys that the generator then overwrote. The adapter for blocking clients copies them now, because such a client may read a request after its timeout.
