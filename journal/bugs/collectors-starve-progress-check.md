# Garbage collectors starved all other requests of a cache with a low limit

**Found by** seed 28 of `TestRandomFaults`, after an unrelated change of messages.

**How it showed.** After all faults were repaired, one Put was shed for two minutes while two collectors paged over thousands of ranges.

**Cause.** The limiter admits an idle account's request at any cost, as long as some capacity is free. A page costs up to 66, so under a lower limit one page
made the cache refuse everything else. Collectors page without a pause, and those of enough accounts filled a higher limit too.

**Wrong guesses.** The first was a leak in the limiter, but its total kept returning to zero. The second was that shedding is right under such a load, and the
test was changed to stop its collectors early. But the heaviest account is to be shed first, so that change is undone.

**Fix.** No request counts for more than a quarter of the limit. [Acknowledgements had that rule already](ack-garbage-sheds-itself.md), and lists and large writes lacked it too.
Four collectors could still fill the limit, so a garbage page also needs a share of a limiter with half the capacity.

On real processes with `--max-in-flight 64`, 21 ranges and four collectors, one other client sent Puts, Gets and Lists in turn, in two alternating runs of 4 s:

| Build | That client's requests shed | Garbage pages served |
| --- | --- | --- |
| Before | 448 of 486, 399 of 423 | 379, 285 |
| After | 0 of 306, 0 of 300 | 590, 593 |

Collectors still compete with each other, and each got about a quarter of the pages. Lists have no limiter of their own, so four full pages of several accounts can fill a limit of up to 264.

**Open.** The limiter knows only what is in flight, so a quiet account gains nothing when a few pages fill it. In a model-run test of the fix, one got 0 of 18 garbage pages beside 16 collectors at a limit of 64, and had 59 of 63 requests shed beside one listing account at a limit of 4. The default limit is 32,768. `TestKnownBugPagesOfManyCollectorsShedThatOfAQuietAccount` shows the first case.

**Cost.** Garbage pages get half of the limit. A limit below 264 admits more work than before. Five seeds of the simulation that have a limit of 4 logged 133 refusals instead of 168.

**Tests.** `TestGarbagePagesLeaveCapacityToOtherRequests` and `TestRequestLargerThanTheLimitLeavesCapacityToOthers`. Seed 28 passes, but the fix changes its trace. It also passed in a build
that enabled the fix only after 60 s, during the starvation. With the fix, the first 100 seeds that have collectors and the low limit pass.

**Later.** Fixed: pages queue instead of being refused. [The design that replaced the limiters](../admission.md) has the measurements.
