# Ascending keys of a hot prefix are limited to one range

**Found by** [a run on 256 machines](../fleet-time-budget.md#what-stands-in-the-way-now).

**How it shows.** A tenant offers 200,000 ascending keys per second to a fleet at 60% of its rate. A cell of three machines refused two thirds, and one of six 55%. With the changes below, cells of six serve 83 to 100%, and less where several of their machines are on busy hosts.

**Cause.** A range is an interval of keys, so every new key goes to the last one. The split policy isolates that tail, and no split can spread it. Its three machines apply every write, and also had to serve half of their cell's calls. Their threads then waited for a CPU longer than they ran.

**Changes.** The gains are from [runs 19 to 21](../fleet-runs.md#run-19-the-candidates-switched-at-random), which also have the attempts that failed.

| Change | Gain, in writes per second |
| --- | --- |
| A cache whose store applies 40,000 writes per second to one range says so in its replies. Clients avoid it while three other caches are healthy and at most 50 ms slower. | 42,000, in a first form that used replica hints. |
| A flooded cache is not preferred for its replicas. As the only healthy cache with one, it had drawn the whole flood. | From 145,000 to about 200,000, on other hosts. |
| A sender does not count the backlog of a flow without credit as a full batch. It had sent nearly every other request in a packet of its own. | 13,000, and 54 ms less in the others' get p99. |
| While one hot range has most of a cell's writes, waiting writes cause no copy of another range. | From 84,000 to 145,000, in one run each. |

**Wrong guess:** that the cell had to be cleared by moving its other ranges away. That takes a minute, in which the copies take the CPU that the flood lacks. Moving the calls takes a round trip.

The first version counted any healthy cache as a replacement. With two of the three on busy hosts, other accounts failed while the flooded machines had time to spare. The gain of the latency rule was not measured on machines.

**Cost.** The cell's other keys miss at first in their new caches, and a range whose three replicas are all on the flooded machines is read remotely. A cell of three gains only from the last two changes, and was not measured again. Clients of gRPC and HTTP choose their own endpoint, and do not move unless they go through a proxy.

**It is open.** The target is 99%. At 200,000 per second the three other caches carry 344,000 calls, and [one machine that loses a third of its time](../fleet-time-budget.md#fourth-run) to its host costs 12 to 17% of the flood. A cell of nine would have spare caches, and was not run. No cell gets beyond what one thread applies. That needs ranges that divide an interval by a hash, with listings that merge them.

**Tests.** `TestKnownBugAscendingKeysOfAHotPrefixStayInOneRange` shows the split policy's result, and not the refusals. Its control has random keys. `TestFloodOfOneRangeEntersThroughTheMachinesWithoutAReplica`, `TestClientLeavesFloodedCachesWhileEnoughOthersRemain`, `TestBlockedFloodKeepsTheSendInterval` and `TestSaturationByOneRangeCopiesNoOtherRange` each fail without their change.
