# The simulation's last pass over the garbage exceeded its timeout

Found by seed 9010603 of `TestRandomFaults` on `f9635641`. The error was in the simulation, and the product is unchanged.

## How it showed

After the faults, a collector finished no pass over the garbage queue within 2 minutes. Its last error was "no reply from cache-1a before the deadline".

## Cause

The seed ran for 40 s with about 2,870 puts. Unacknowledged changes withheld nearly all garbage until the consumers' last pass, which released it at once.
The seed also delays each datagram by up to 300 ms and loses 1%, and those faults never end. A page therefore took 0.3 s, and a call occasionally exceeded its timeout, which restarts the pass.

The collector draws `max_entries` once per pass, and drew 3 twice. The first pass read 199 full pages in 59 s, and the second 279 in 85 s. The injected delay of a request and its reply accounts for that time.

## Fix

After 100 full pages, a final pass continues with pages of 1,000 entries. The timeout, the faults and the checks are the same, and so is the schedule of a seed with shorter passes.
A longer timeout or an end to the datagram faults would have made the check less strict. Consumers of changes draw `max_entries` for each page, and need no such rule.

## Tests

`TestFinalPassListsLongGarbageQueueDespiteSlowCalls`.
