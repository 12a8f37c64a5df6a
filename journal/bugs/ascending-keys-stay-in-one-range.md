# Ascending keys of a hot prefix are limited to one range

**Found by** [a run on 256 machines](../fleet-time-budget.md#what-stands-in-the-way-now).

**How it shows.** A tenant offered 200,000 ascending keys per second, and two thirds were refused. A cell of six machines had served 93%.

**Cause.** A range is an interval of keys, so every new key goes to the last one. The split policy isolates that tail, and no split can spread it. The machines of its three replicas then carry all packets of its log.

**It is open.** A fix needs ranges that divide an interval by a hash, with listings that merge them, or a much higher capacity of one range.

**Tests.** `TestKnownBugAscendingKeysOfAHotPrefixStayInOneRange` shows the split policy's result, and not the refusals. Its control has random keys.
