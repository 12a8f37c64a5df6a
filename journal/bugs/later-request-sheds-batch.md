# On slow stores, a later request of its account failed a part of a batch

**Found by** an independent model-run review of [the fix for a lone batch](batch-shed-on-slow-machine.md).

**How it showed.** Of 1,000 puts at 1 ms each, 156 got `resource_exhausted` when ten more followed 100 ms apart. Of 1,000 gets at 2.5 ms each, 232 got `unavailable` when one more followed after 400 ms.

**Cause.** A queue counted a burst's wait up to the latest arrival of its flow, so any later request made the burst an overload. And a range remembered only its latest late answer. Once that belonged to a later request, which another replica had served, the batch seemed to make no progress.

**Fix.** A standing queue is an overload only once it has grown by half, or has held over 2,000 requests in all. Each operation remembers the progress that its polls have seen.

**Wrong guess:** that the count of 2,000 suffices. A flood of 200 writes per second then counted as a burst for 10 s, and `TestFloodLetsAReturningFollowerCatchUp` failed in 14 of 16 seeds. With the growth too, a flood through the HTTP gate lost a tenth of its goodput: its credit made it arrive in bursts of about 1,000, which waited until they timed out. So a queue now allows no burst for 2 s after an overload.

**Cost.** 8 bytes for each operation in a cache.

**Tests.** `TestLaterRequestsOfItsAccountFailNoBatchOnSlowStores`, which also has a stream of 200 later requests.
