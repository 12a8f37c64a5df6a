# The client waits, instead of the cache

## Problem
A loaded cache [held each reply](request-path.md#changes) until its request was 2 ms old, and clients waited 0.5 ms. That gave one reply packet for about five operations, but a request
packet for every two. [The time budget](time-budget.md) showed the cache's loops as the limit, and the three deliberate waits as 3.3 ms of the 5 allowed.

## Options
One run of 135 s switched between the variants every 1.5 s. It had 570,000 arrivals/s on 12 cores of an EPYC of family 25, and 0.1% steal. Each witness and each store's loop had one
fixed CPU, which the product does not do. The p99 is that of the median turn.

| Client waits, ms | Reply held until, ms | Intake, ms | Get p50 / p90 / p99, ms | Busy share of a cache's loop | Generator, cores |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 2 | 0.75 | 2.7 / 3.4 / 4.2 | 71.0% | 11.6 |
| **1.5** | **not held** | **0.75** | **2.3 / 3.1 / 3.9** | **66.6%** | **10.7** |
| 1.2 | not held | 0.5 | 2.0 / 2.7 / 3.5 | 74.5% | 11.3 |
| 1 | 1.5 | 0.75 | 2.8 / 3.4 / 4.2 | 72.2% | 11.1 |
| 1 | 2 | 0.5 | 2.9 / 3.6 / 4.3 | 70.4% | 11.2 |
| 0.5 | 1.5 | 0.75 | 2.4 / 3.0 / 3.9 | 73.2% | 11.6 |
| 0.5 | 2.5 | 0.75 | 3.0 / 3.9 / 4.6 | 68.1% | 11.4 |
| 0.5 | 2 | 1.1 | 2.7 / 3.5 / 4.1 | 69.2% | 11.5 |

The requests of one packet share a check, so their replies share a packet without any hold. One wait thus forms the batches of both directions. The write p50 rose from 8.2 to 8.7 ms.

**Wrong guess:** that the hold is needed to absorb slow checks. It does, but the shorter queue in the loop gains more.

## Choice
A busy client waits 1.5 ms for a cache that offers affinity, and that cache holds no reply to a get. A cache in its own process makes no offer and keeps the hold. Its misses take a
second round trip, which passes within the hold, and the longer wait was not measured for it. A client of the previous release does not wait that long, so it now gets more packets from a cache that makes the offer.

## Other variants
The run before had 6% steal, so only its busy shares can be compared. They were 85.5% as built.

| Variant | Busy share | Kept |
| --- | --- | --- |
| Local scans start at once, instead of waiting up to 2 ms for each other | 85.5%; on the family 26, 63.6 against 59.0 in a disturbed run | The wait stays, on weak evidence. It adds 1.5 ms to a LIST. |
| Each check asks all three witnesses | 85.7%, and a witness takes 0.37 cores instead of 0.32 | no |
| Stores and witnesses do not [poll](wake-ups.md) | 86.3% | They poll. |
| A write fills no entry | 83.5% | no: five variants that change nothing in the loop had 82.9 to 85.5% |
