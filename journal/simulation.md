# The simulation

## Problem

The races that matter need several faults within milliseconds of a split, a merge or an election.
Tests on real processes hit few of them and replay none.

## Design

All protocol code runs on `event.Loop`, so the simulation replaces only the loop and the file system.

- **The network is TCP.** A partition delays messages, and only a reset loses them. Single messages
  are also dropped, reordered and duplicated, and those connections are reset when the faults end,
  because quiescence assumes that an open connection has lost nothing.
- **A crash keeps all unsynced writes or none.** Pebble's `CrashClone` can keep a share, but it draws
  its random numbers in map order, which does not replay. To crash inside a checkpoint or an install,
  the disk is copied just before a chosen fsync.

## The first version passed, and that meant little

It checked only client histories. Its first 4,600 seeds showed no wrong answer. Then 25 mutants, each
without one safety rule, got 600 seeds each:

| | Histories only | With the barrier monitor and targeted faults |
| --- | --- | --- |
| Mutants caught by random seeds | 15 of 25 | all but 3 (500 to 1,000 seeds each) |
| First failing seed without the commit gate | 352 | 22, and 5 in a later run |

A stale read needs a broken barrier, a cache that holds the old version, and a read at that moment.
The barrier monitor needs only the first: it learns from stores' replies which versions are
superseded, and fails when two witnesses would pass one. The targeted faults delay one type of
message, cut witnesses off from stores, and restart witnesses repeatedly. Both arrived together with
leases of 1 or 2 s, so the gain of each alone is not known.

The three that no seed caught now have scripts: no nonce, an initialization without ReadIndex, and a
vote request before its fsync. The first script for the second of these passed with the mutant too:
the deposed leader had accepted a queued write, which raised the bound by accident.

## Product bugs found

All five cost availability for good. None gave a wrong answer.

| Rate | Bug | Fix |
| --- | --- | --- |
| 1 in 4,000 seeds | A replica restarted with an outdated descriptor and waited for voters that were gone to confirm its disk. | Newer replicas confirm too. |
| 2 in 4,000 | A candidate reported a term that it then lost in a crash. That hint outranked the real leader's. | A route has a term only with a leader. |
| 4 or more in 12,000 | A LIST at the hop limit kept asking the replicas of a range that had left the cell. | The page ends there. |
| 2 in 12,000 | After a power loss, voters fell back into a joint configuration whose old half was gone. | An admin entry applies only after its commit index is synced. |
| 1 in 12,000 | A store confirmed a freeze, lost power, and could never learn the commit again, so its merge never applied. | The same. |

A wrong guess on the way: the LIST bug looked like an unconfirmed span outranking the directory. The
message log showed that the spans were right.

## Changes to the test itself

- A `DeadTimeout` of 1 s revoked healthy witnesses in a loop, because half of it is two heartbeats.
  The lowest value is now 2 s.
- A lost store counted as repaired once one replica had reported a descriptor without it. It now
  takes all replicas: until then the others need the old quorum, and a second loss is a majority.

## Cost

The aim was 100 ms of CPU per seed. It is about 250 ms on a busy machine, down from 470 ms through
shorter runs, shorter leases and `SetGCPercent(800)`. The profile is flat: message decoding,
allocation and Pebble iterators, mostly for heartbeats and keepalives.

## A second look at those two changes

Made by a model that had not written them.

- **The lowest `DeadTimeout`** is as strict as before: the product now refuses anything under 2 s, so
  the test still starts at the lowest legal value. It uses the product's constant.
- **The second loss** matches what Raft can promise, but is later than the moment at which the
  controller reports full replication. A second loss in between can leave a range without a quorum,
  and no seed tries that. The guarantees now define "rebuilt" as the test does.
- Both versions lost one store at a time even with 5 replicas, where two are a minority. Seeds now
  lose two. The first 1,200 seeds after that found one unrelated bug: a frozen range stayed frozen,
  because the controller took the remainder of an outdated descriptor for its left neighbour.

## Mutants for the remaining rules

28 more mutants cover the rules of the witness protocol that had none. Eight survived the tests as they
were, and each now has a test: a reused ID, a lease tested before the table is read, an entry advanced
to a witness's position, a lease without ReadIndex, a merge before every store has the freeze, an
unfreeze without evidence, a merge that keeps its epoch, and an acknowledgement counted in a later term.

Two tests had passed for the wrong reason. The test of a controller without a majority saw no renewal
before the controller stepped down. The first script for the late acknowledgement delivered it after
its call had timed out.

These rules had no mutant at that point, because a second mechanism hides each one alone: clamping the leader's own
acknowledgement (a quorum includes a clamped follower), a replica's wait for `min_position` (the cache
rejects a lower position), the new epoch at an unfreeze (nothing is cached under a frozen tag), and
committing the intent to revoke (the controller that waits is the one that grants). That is by
argument; none was run. A rejected entry has no results to fill a cache with.

## 100,000 seeds

Seeds 1 to 100,000 at commit `620f1e5`: 99,993 passed, and none gave a wrong answer.

- Six (8343, 20193, 24220, 41375, 86041 and 86506) exceeded the checker's minute. The search is
  exponential in puts of unknown outcome. It now first tries without those that nobody saw, which can
  only find a real linearization, and all six pass.
- **Seed 97504 failed its progress check.** The injector wipes `store-1d` and, 0.5 s later, `store-1b`,
  which are two of the three voters of the cell's system range. It allows the second loss because
  `isRebuilt` reads descriptors from the stores' reports, and the move onto `store-1d` had not been
  reported yet. The range is rightly unavailable.

## The injector reads applied state

The log of seed 97504 confirms that diagnosis: the wipes are at 2.019 s and 2.519 s, and the first report
that names `store-1d` as a voter arrives at 2.602 s. `lossTracker` now reads the descriptors in the stores'
memory, and keeps those of a store that stops. Over seeds 1 to 800, on the same product code, the injector
lost 413 stores before and 414 after, so it is no more cautious. The seed passes with its one legal loss.
A seed replays only on one commit, so `TestLossOfUnreportedVoterCountsUntilItIsReplaced` scripts the case.

## An independent check of three test changes

Made by a model that had not written them.

| Change | Verdict |
| --- | --- |
| Seeds lose 2 of 5 replicas (`7880123`) | Stricter. With 3 replicas the limit is still one loss, and with 5 the old schedules remain possible. It is rare: of 416 losses in 800 seeds, 31 were with 5 replicas, and 10 of those were a second one. |
| The shedding scenario's burst went from 2,000 to 6,000 (`856ca94`) | The size is justified: the product's limit had risen from 1,024 to 4,096, so 2,000 shed nothing. But the commit also doubled the time between bursts, to 500 ms, and does not say so. The test passes at 250 ms, which is **restored**. Then 27,230 of 60,000 reads are shed, and the leader sees one key per success. |
| `observeOldIdentity` skips 1 ms (`386b4eb`, seed 22) | As strict. It first requires that the store is stopped, so that millisecond can hold only messages of the old process, whose latency is at most 0.3 ms. Its tests pass with seeds 1 to 40. |

## A mutant for every rule

A second reading of the protocol, sentence by sentence, gave 29 more mutants, for 84 in all. They include
the five rules above that had only an argument. Where a second mechanism hides a rule from clients, the test
watches the node that keeps it: `witnessrules_test.go` has eight such scenarios. The clamp of the leader's
own acknowledgement shows only with a single voter, which the product refuses, so its test builds one by hand.

Three mutants survived, and each now has a test:

- No test failed without the **drift margin** of a revocation. They asked only for one whole lease.
- No test failed when a late announcement could **lower a witness's floor**.
- The older mutant **`admin-entry-before-commit-sync`** survived the scripts and 2,000 seeds. It leaves the
  fsync racing the apply job, and the script had that race only once. The new scenario repeats that
  race 20 times with random delays, and compares the applied index with the commit index on the disk.

"Use `AsyncStorageWrites`" has no mutant of its own: its purpose is that clamp.

## An independent check of the test changes since `c8acf4f`

Made by a model that had written none of them.

| Change | Verdict |
| --- | --- |
| `losses.go` | As strict. The condition is the same, and applied state is never older than a report, so it permits each loss no later. 200 new seeds passed and lost 113 stores. |
| 250 ms between the shedding scenario's bursts | Stricter than 500 ms, and the original value. No assertion changed. |
| `TestWipedWitnessIsRevokedOnlyAfterItsLease` requires 1.2 leases | Stricter. `no-drift-margin` fails it. |
| `admin-entry-before-commit-sync` has a new scenario | Stricter. The mutant fails it, and no script was removed. |
| `TestInstallFlushesOnlyItsDependencies` | As strict. Its predecessor guarded against a flush inside Pebble that blocked commits, which no longer pass through Pebble. Removing any one of the rule's four conditions fails it. |
| `TestTryGetAnswersBeforeAndAfterFlush` | It dropped the check that a reader's `Get` is unaffected by a later flush. **Restored** in `TestConcurrentUseMatchesModel`. |
| The scan helper | It dropped a `Get` after a scan on one reader, which snapshots still do. **Restored** in the same test. The scan tests now run with and without the index, which is stricter. |
| `DisableLoopReads` in all scenarios | Weaker: no scenario ran the default read path. **Restored**: only the two that delay a read set it. All pass, and the three mutants of `store/reader.go` that scenarios cover still fail. |
| `DisableLoopReads` for even seeds | Kept. Both paths are in use, and each gets half of the seeds. |
| `TestDecoderDoesNotAllocateAheadOfInput` allows 16 times the input, not 2 | Weaker, as the product is: 1 MiB of input now reserves a frame's 16 MiB. Kept, since it is still bounded by the input. |
| `TestScaleDoubleDrainAndDestroyStores` waits 85 s, not 65 | A measurement that asserts nothing about that wait. The load was extended equally, so the faults still fall under load. |
| The placement model sets `IsSettled` | Faithful: the controller computes it the same way. `TestNoisyLoadRarelyCausesActions` keeps its limits and seed, but has no slack: 5 moves of 5 allowed, and 10 without `IsSettled`. |
| `TestRatesConvergeAndDecayToZero` | Stricter: it requires zero after one interval instead of 8 s, and still checks a decay. |
| `transfer_test.go` | The same steps and assertions, with a helper extracted and one test added. |
| `TestHeadroomFollowsTheLiveHeap`, the witness's retry test, and the tests of the pacer and the batch delay | They follow changed constants or behaviour, and none is a fault test. |
| `TestWriteThrottleKeepsRecordsWithinTheirShareOfMemory` | New, and sound for records without a previous value. The throttle counts 72 bytes for each, so writes with `return_previous` can exceed the share. |

Three rapid failure files that mutants had written were committed, and are removed.

## An independent check of the two changes that followed

Made by a model that had written neither, nor any of the product.

| Change | Verdict |
| --- | --- |
| Scenarios use loop reads by default (`dfd7635`) | Stricter. No assertion, seed or time changed. Of the four scenarios that set a work delay, the two that delay a read keep `DisableLoopReads`; the others delay a snapshot and an apply job. The worker path keeps those two, every scan and the even seeds. All mutants of `store/reader.go` are still detected. |
| The promise check has 8 KB objects and 4 MiB memtables (`9e56c20`) | Stricter. The padding depends on the key and the write ID, and `verifyObject` compares all metadata, so it is checked on every read. The change adds two assertions and removes none. They prove that some store compacted and built an index, not that a checked read came from an SST. All five mutants of the check still have findings. |

## 100,000 seeds on commit `de4dc6c`

99,999 passed, and none gave a wrong answer. They had 33.0 million successful operations, 4.3 million descriptors
and 54,023 lost stores in 229 hours of virtual time, and took 5.6 core-hours on four 8-core machines.
All 84 mutants were detected, with `-seeds 2000`.

**Seed 47545 failed its progress check, and the product is at fault.**

| Virtual time | Event |
| --- | --- |
| 3.45 s | The range `[key0, key1)` moves from cell 2 to cell 1. That cell's controller sends the span to its caches before the root has confirmed it, up to generation 33. |
| 4.15 s | The controller fails over. No report has carried the span to the root, whose directory still has cell 2 at generation 8. |
| 4.96 s | The range moves back to cell 2, at generation 35. `cache-1b` does not receive that route. The directory already names cell 2, so no controller publishes a span. |
| 5.62 s | The range splits. Its left half later returns to cell 1, which repairs the cache's entries for that half only. |

For the right half, `cache-1b` keeps a route and a span that both say cell 1, generation 33. The stores deny the route,
and the span outranks the directory's, so the cache has nowhere to forward. The first guess was that a follower's
`NOT_LEADER` kept the route from counting as denied. But only a success resets that count.

Commit `f3955d6` removes the cause: caches get spans only from the directory, and follow the range's route until then.
Two other fixes were proposed and not built: a cache could replace its span map at each synchronization, or the
importing cell could report every import. Its test fails when the early publication is restored.

**On `f3955d6`, all of seeds 1 to 100,000 pass**, with 33.0 million successful operations, and all 84 mutants are detected.
The fix changes the schedules, so it is the test, and not seed 47545, that shows this case to be repaired.

## Links with little bandwidth
One queue per link would make a second connection useless against head-of-line blocking, which is not
how TCP behaves. So each connection has its own queue, and the connections of a link take turns of
1,500 bytes. The fault limits links to between 1 and 128 KiB/s. It found nothing in 3,000 seeds, nor
in 6,000 more where it made up half of the faults. A seed requires progress only after its faults have
ended, so work that starves while a link is slow needs a scenario.

## Mutants that the fixes had hidden

In a run of all mutants on `3fe7b7f`, four survived, and six had not been caught when their random seeds were stopped after 5 to 25 minutes.
Several rules had gained a second guard: the root announces itself to cells, a tag needs a renewal, and an iteration has a time limit.
Each of the ten now has a deterministic test. For four of them it is a unit test, so the random runs are not shown to cover those rules.

One process with `GOMAXPROCS=1` for each 100 seeds takes about 0.3 s per seed. A process that runs more seeds grows to gigabytes.

## Mutants that the search did not reach

Eleven mutants were not caught within some hundred seeds, and three needed 56 to 242. The first guess was that the
tests had lost their power. That held for one script and for one class of random run.

| Cause | Mutants | Change |
| --- | --- | --- |
| Tests run in file order, so the script came after the seeds of `outages_test.go`. | 5 | The search runs all scripts before any seeds. |
| A deterministic test existed in another package. | 7 | The mutant names that package. |
| `changes-are-not-in-snapshots` dropped the last keyspace, which had become the attachments. | 1 | It drops the changes by name, and a scenario catches it. |
| A second guard hid `plan-runs-before-the-commit` from its script: a deposed controller no longer finishes a probe. | 1 | A new scenario uses a drain order, which has no second guard. A new mutant removes both guards for the script. |

**Acknowledgements before a sync.** A scenario catches `acknowledgement-before-sync`, but the random runs hardly did. A restarted
store asks the other voters for evidence, so one synced copy saves the write. All three stores must lose power between the reply and
their first sync, and a sync takes at most 0.5 ms. `TestRandomFaultsDuringSlowSyncs` aims at that interval:

| Power loss of all stores | Seeds that catch the mutant |
| --- | --- |
| At a random time, with jobs of up to 200 ms | 1 of 12 |
| Just after a reply to a write, with jobs of up to 50 ms (chosen) | 9 of 20 |

Without the mutant, its seeds 1 to 100 pass. It is a separate test, because another fault in the injector would change every recorded seed.

**Local reads from the disk.** `local-read-skips-barrier` passed the scenarios of colocated caches, because those with a lagging replica
read from memory, which has its own path. `TestColocatedCacheServesNoOldValueFromItsDisk` catches it.

**Lost queue records.** `salvage-hides-lost-garbage` survived the salvage check's default 48 seeds, and seeds 59 and 61 catch it. The scenario
for damaged changes only required that the part is not current, which holds for every salvage of one disk. It and the scenario for
damaged garbage now require `LacksGarbage`.

**Versioned keys after a boot.** `unversioned-write-passes-after-restart` left the bounds out of the range's record. That had become safe,
because a record without bounds protects every key. The mutant now removes both rules. The first alone makes every plain Put
read its key, so it is the mutant `versioned-bounds-end-with-boot`, and `TestPlainPutReadsOnlyInBucketsWithVersions` compares the bounds after a boot.

**The run of all mutants.** On `f9635641`, a run of the 598 mutants other than the first 14 above, with `-seeds 1000`, caught 595. The three
that survived are `local-read-skips-barrier`, `salvage-hides-lost-garbage` and `unversioned-write-passes-after-restart`. Those 17 and the two new
mutants were then caught in separate runs on the same product code, which makes 614 of 614. None revealed a bug of the product. Of the 614, 66 are recorded with a random run of the simulation.

**Verdicts by timeout.** Five mutants that `TestScriptThreeStoppedClocksServeNoStaleValue` caught took 136 to 260 s each on a loaded machine. A stack trace
of one showed the linearizability check, whose timeout counts as a failure, so the timeout may have been what caught them. The script now
asserts the blocked revocation first, and a script that has failed skips the check. Two mutants fail it without that check, and the others are recorded
with other tests. Each takes at most 13 s with its build.
