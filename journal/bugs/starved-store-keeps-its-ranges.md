# A store that lost most of its CPU time kept its ranges

**Found by** [a run on 256 machines](../fleet-time-budget.md#the-other-runs-of-the-fourth-cluster), in which a host took 62 to 86% of one machine for 10 s, and writes of its cell took up to 5 s.

**How it showed.** It repeats on one machine, with six stores, 48 ranges and 15,000 puts and 30,000 gets per second. One store was pinned to a CPU, and stopped for about 25 ms after every 1.5 ms. Its ranges' puts were refused
after 6 to 11 s, and in one of two runs thousands exceeded their deadline of 5 s. The status showed no fault, and the controller gave that store more leaderships, 14 instead of 8, probably because reads avoided it and so it seemed the least loaded.

**Cause.** The monitor counted a store as paused only if all its ticks were 25 ms late, or if pauses of over 50 ms took most of its time. A host takes shorter slices. The loop also reads every connection in each iteration, so
heartbeats stayed punctual while requests waited in their sockets for seconds. The measured steal lowers a store's capacity, but only within 10 s, and a CPU quota is no steal.

**Fix.** The mean wait of a tick for the loop was 10 to 90 ms on that store, and under 2 ms on the others. Heartbeats now carry that figure, and a store whose own is 15 ms and four times that of most others [hands off](../../docs/health.md#the-monitor).
A flood can also make a loop late, and would follow the leaderships. So heartbeats carry the rate of requests too, and the rule does not apply to a store with over twice that of the others.

The first form still cost about 300 puts their deadline when the store ran for 1 ms in 41. The monitor counts its delay in ticks, which then took 170 ms each. Six late ticks in a row therefore exclude a leader at once.
The plain mean also moved the leader of `TestBusyHostCausesNoElection`, which catches up between long pauses. So one tick counts for at most 30 ms.

| Rejected by reasoning | Why |
| --- | --- |
| The steal of the last second | It misses quotas and other processes. |
| The CPU time of the loop's thread | Many guest kernels count stolen time as the thread's, and a loop changes its thread. |
| The latency of the store's writes | It cannot tell a slow store from a flooded one, or from a slow follower. |

**Result.** No put exceeded its deadline in one run each with stops of 25 ms after every 1.5 ms, of 6 after 0.2, and of 40 after 1. Another test shared the CPUs. The hand-off came after 2 to 4 s, and the slowest put took 2.3 s.
In the first of those runs, 185 puts were refused before the hand-off. It has not run on a fleet.

**Cost.** About 10 bytes per heartbeat, and one addition per request. The other stores lead the slow one's ranges.

**What remains.** A starved store that also has over twice the requests of the others keeps its ranges until the controller moves them.

**Tests.** `TestLeaderThatLosesMostOfItsCPUTimeInShortSlicesHandsOff` and `TestStoreHandsOffOnlyIfItsLoopLagsUnderALoadThatOthersKeepUpWith`.
