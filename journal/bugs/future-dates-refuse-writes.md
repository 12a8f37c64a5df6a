# A clock that was ahead causes a later write outage

**Found by** the work on [wrong clocks](../wrong-clocks.md), which documented it as a limit.

**Symptom.** If writers and leaders were both ahead for more than 65,536 writes, a store refuses all writes when the correct time reaches those dates.

**Cause.** The history of expired requests lists only that many by their hashes. Of the rest it keeps the dates, and must refuse any write that could be one of them.

**Not fixed: no store with bounded space can do better, for the requests of today's API.** Suppose that n writes apply at date T while all clocks are ahead, and the clocks are corrected. When they reach T again, a delayed attempt of one of the n and a new write differ only in their request IDs, which callers choose. To refuse every old ID and accept new ones, a store needs space in proportion to n. It must set that space aside before the correction, when it cannot know that one will come: to a store that boots with a wrong clock, the jump looks like a downtime. So it would have to keep a hash of every write for ever.

| Option | Verdict |
| --- | --- |
| Keep the hashes on disk | An earlier version of this entry said that this would work. It only moves the limit, and costs every healthy store that space and a write for each request. |
| Keep them only after a jump of the wall clock against the monotonic one | Misses a wrong clock at boot, and never ends after a forward correction. |
| A Bloom filter in place of the dates | The same bound holds if some new writes may be refused: it takes about 10 bits per old write to refuse only 1%. A filter of fixed size fills up, and then refuses all. |
| Drop future spans when the clock goes back | A clock that was wrongly set back then applies a delayed attempt twice. |
| Let the writer prove that its write is new, with a token that the leader issues with the refusal and accepts until it evicts its next records | Sound for the Go client's own IDs, if all earlier attempts were refused. It adds a round trip and a second rule for at-most-once to the client, the cache and the store, and does nothing for IDs that callers supply. Not built. |

The store therefore gives up availability, and never applies a write twice.

**Test.** `dedup.TestExcessOfFutureWritesRefusesNewOnesAtTheirDates`.
