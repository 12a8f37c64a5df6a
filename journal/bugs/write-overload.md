# A flood of writes left the stores working on abandoned ones

**Found by** independent model-run tests of overload and of caches.

**Symptom.** At four times the capacity the stores applied 4,851 writes per second, and 34 were acknowledged. A quiet tenant's puts failed too, and retries kept the collapse going after a burst of 3 s. Behind a link of 2 MB/s a cache served nothing for up to 34 s after a flood, and used 150% of its `--memory`.

**Cause.** A store bounded its queue by 64 MB, which can take many seconds. A cache gives a write up after 1 s and freed its admission then, so the account refilled a queue that still held the old write. Nothing bounded the writes in the connection.

**Fix.** `admission.DelayLimit` falls to what completes in a target time, once every completion for 100 ms has been slow. A burst or a pause therefore sheds nothing. The accounts with the most in flight are refused first.

- A store has one limit of 150 ms, and one of 200 ms for each range, because one worker applies a range however idle the store is.
- A cache has one of 300 ms for each store, in bytes. It holds a write until the store has answered, even past the deadline, and falls when the store sheds. Writes that it forwards to another cell had the same unbounded queue, and have the same limit.
- An operation that finds its range's share of stalled requests used up may use a small share by account.

The same flood now has 5,773 writes per second applied and 5,562 acknowledged, and no error for the quiet tenant. The slow link carries 240 puts per second. The Go client needed no change: it already ends a call on `resource_exhausted` when its budget is empty, and that is now the error.

**Wrong guesses.**

- Without the cache following the store's refusals, the store read 21,000 bodies per second only to refuse them, and 4,336 writes were acknowledged.
- One value as both threshold and target reacted so late that the first second of a flood timed out.
- The script for the slow link kept failing. Its proxy shared a Python process with 500 callers, which, once refused promptly, slowed it to 70 KB/s. With the callers in another process the old code fails as before and the new code passes.

[Caches without enough CPU](saturated-caches.md) and [queues of replies](reply-queues.md) were further bugs.

**Cost.** Each write passes one more limiter in the cache. Requests to a store have 64 KiB instead of 512 KiB. While a disk takes over 150 ms for every write, an account gets about 1,000 small writes in flight for each store, and the rest are shed where they used to queue. The limits then need a few seconds to grow back.

**Tests.** `TestFloodOfWritesIsShedWithoutCollapse`, `TestFloodOfForwardedWritesIsShedWithoutCollapse`, `admission.TestDelayLimitBoundsStandingQueueAndRecovers`, `admission.TestDelayLimitIgnoresPauses`.
