# An independent check of the promises

## Problem

The simulation and the integration tests were written together with the product, and share its assumptions. `docs/guarantees.md` and `test/promises` were written by a model that wrote none of the product, from the design, the manual and the API. It shares no checking code with the other tests.

## Design

| Question | Choice | Why |
| --- | --- | --- |
| How to check 30 minutes | Rounds of 2 to 6 s per group of 12 keys. A final read is the next round's initial state. | The search is exponential in concurrency, and one long history needs memory for every call. After 8 minutes the test process had peaked at 36 MB. |
| Fresh keys for each round? | No: keys stay for 4 rounds on average. | With fresh keys no cache is warm and no version has a past, so stale entries and reused versions could not show. |
| Unknown outcomes | Retry with the request ID for up to 25 s. A key with an unresolved write is retired. | An unresolved write stays concurrent with everything after it. At most 15 per run remained. |
| LIST | Each key that a page shows or skips becomes a read in the key's history. | A skipped key may have been passed by any page between its neighbours, so its interval spans those pages. |
| Merges under load | New flags: `--merge-delay`, `--merge-max-rate`, `--split-pin`, `--witness-lease`. | By default only ranges under 20 operations per second merge, and a manual split is pinned for an hour. |
| Shedding | New flag `--max-in-flight`. | At the default no request of 281,493 was shed, at 200 there were 62 of 459,425, and at 100 there were 409 of 322,022. |

The checker's own tests have 34 invalid and 7 valid histories. Five builds with one rule removed all had findings, in 24 to 47 s with the build. The exception was "an uncertain write is reported as shed", which took 244 s at `--max-in-flight=200`. That is why the limit is now 100.

## Runs

All ran on 6 cores that other builds and tests shared, at a load average of 60 to 120. So the load is low: 400 to 750 operations per second.

| Seed | Time | Operations | Faults | Splits | Merges | Moves | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7018193868484354726 | 8 min | 282,241 | 75 | 432 | 409 | 1,332 | 0 |
| 10138600248344264729 | 10 min | 459,141 | 106 | 715 | 699 | 2,179 | 0 |
| 15527508507063339777 | 12 min | 325,306 | 126 | 766 | 738 | 2,348 | 0 |
| 4457404943651334246 | 11 min | 362,866 | 110 | 648 | 636 | 2,036 | 0 |
| 10700302113842129698 | 7 min | 187,077 | 66 | 473 | 442 | 1,418 | 0 |

Some runs overlapped. The last two came after both fixes below. A further run was stopped after a few seconds to change the test.

The default run took 48 s on 2 of those cores.

## Findings

Random faults found nothing. Reading the code found two bugs, both in `recover`, which no random fault runs. Each has a test that failed before the fix.

1. **Stale reads after `recover`.** Every other way for a range to end is a log entry that raises the witnesses' floor. `recover` has no log, so the old tag stayed valid. A cache that missed the new route kept serving its entries after the recovered range had acknowledged writes. The controller now makes the witnesses forget the range first. Announcing a floor from the survivor was the other option, but its descriptor may have an older epoch than the caches.
2. **`recover` destroyed a healthy range.** If the survivor had missed a split and the controller had failed over, the survivor's descriptor was the only one known. The recovered range took the old bounds with a generation higher by 2^20, so the range that had been split off counted as obsolete and was deleted. `recover` now refuses. Trimming the bounds would make this range recoverable, and is not done.

## Limits that the check brought out

They are now in `docs/guarantees.md`.

- A range with a majority can stall when other stores fail. In the first long run, 4 probes timed out on ranges that were listed with learners or in a joint configuration, one of them moving between cells: such a range needs two majorities. The list does not tell old voters from new, so moving ranges are no longer probed. A probe is "inconclusive" if its range's voters changed, or if it may have been frozen while the controller was down. Three other timeouts ended as inconclusive without a confirmed cause, at least two of them while the controller was down. A move or freeze that began between the listing and the fault would explain them. In 50 further root losses there was one such timeout. That range kept its voters and gained one generation, which fits a freeze that only the controller could end. The list does not show freezes, so this is not proven.
- Without `first_sent_at`, a retry that is sent in time and reaches the leader after the first record has expired applies again. This is from reading the code.
- The old-disk check accepts a majority after 1 s. "Every voter with the later mark is gone" therefore includes voters that are only unreachable.

## Not covered

Power loss, clock skew and separate machines: the processes share a kernel. Load splits and size splits do not happen at this load.

## On commit `2005ae3`

Seed 499891987621581690, 12 minutes: 1,287,774 operations, 159 faults, 1,143 splits, 1,127 merges and
3,361 moves, with 0 findings.

## 30 minutes, with the new storage engine

Each run had an 8-core virtual machine to itself, a new seed and `-load 3`. In every run stores compacted and built table indexes.

| Commit | Seed | Time | Operations | Faults | Splits | Merges | Moves | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `de4dc6c` | 14968329062218392199 | 30 min | 5,686,745 | 390 | 3,097 | 3,038 | 8,220 | 0 |
| `de4dc6c` | 17117002103665986879 | 30 min | 4,976,209 | 357 | 3,070 | 3,055 | 7,932 | 0 |
| `f3955d6` | 3641858948208371294 | 17 min | 3,030,372 | 209 | 1,805 | 1,752 | 5,128 | 0 |
| `f3955d6` | 16345923419145628978 | 11 min | 1,838,060 | 137 | 1,190 | 1,162 | 3,258 | 0 |
| `f3955d6` | 1265569022948409320 | 11 min | 1,950,518 | 138 | 1,129 | 1,088 | 3,071 | 0 |

Between the two commits, the span feed, the write throttle and the loop's pacing changed. The later one has 39 minutes in
all, but no single run of 30.

## A retired store that became a voter

On `5600fda`, one of the simulation seeds 8,000,001 to 8,100,000 failed. In seed 8031074 the root range lost its majority for good, although only one disk was wiped:

1. A drained store was partitioned, and the controller retired its ID, because no range named it.
2. The partition healed. Before the store had reached the controller, a move made it a voter.
3. Another voter's disk was wiped.
4. The store learned of its retirement, and quarantined its data.

The simulation's own operator sent that move. In the product it takes a request that is delayed for at least the dead timeout, or one from a deposed controller. The speed changes did not introduce it.

| Option | Verdict |
| --- | --- |
| The leader refuses a retired store, from a list in the roster. | Not built. It changes the wire format, and a leader's roster can be old. |
| A store accepts a new replica only after a recent heartbeat. | Not built. It makes moves depend on the controller and on a clock. |
| The controller delays its answer until the replica is rebuilt. | Not built. A cell of three stores has nowhere to rebuild it. |
| The controller readmits the ID if a range names the store, or if the store reports a replica that is not provably obsolete. | Chosen, in `dda025d`. Nothing is destroyed, and no format changes. |

The controller's half alone failed the second case of `TestRetiredStoreThatHasBecomeAVoterKeepsItsID`, in which the move ends while the answer is on its way. So a store also accepts a retirement only once it has reported all its replicas. Each half has a mutant. The seed now passes, and its log shows the readmission.

On `dda025d`, seeds 9,000,001 to 9,100,000 pass, and all 101 mutants of the simulation and all 5 of the promise check are detected.

## An error code outside the API

The promise check on `dda025d` stopped after 10 minutes: a write over HTTP/JSON got `canceled`, which the API does not define, 17 ms after it was sent. No data was wrong. Go's HTTP server cancels a request when the client closes its sending direction, and the client can still read the response. The test's client had probably reached its own deadline; the history does not show that. A half-closed connection reproduces the response, and since `df07963` it gets `unavailable`. The simulation does not link that package, and the run on separate machines used the native protocol, so neither was repeated.

All runs had `-load 3`, on a 32-core virtual machine that other work shared. The first two were stopped by hand because the code had changed, and their figures are from their last progress reports. The last three ran at the same time, because the failure was noticed too late for one run of 30 minutes.

| Commit | Seed | Time | Operations | Faults | Splits | Merges | Moves | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `3588681` | 4937900558738572265 | under 15 min | 1,787,037 | 168 | 1,314 | 1,271 | 3,681 | 0 |
| `5600fda` | 6849221156349697952 | under 14 min | 1,163,771 | 150 | 1,146 | 1,102 | 3,237 | 0 |
| `dda025d` | 15680768086328691401 | 10 min | 827,139 | 123 | 886 | 846 | 2,491 | 1 |
| `df07963` | 7498184435718462102 | 11 min | 1,220,383 | 119 | 1,067 | 1,044 | 3,124 | 0 |
| `df07963` | 14171462417334654890 | 11 min | 1,227,581 | 143 | 975 | 937 | 2,878 | 0 |
| `df07963` | 12397041954708923962 | 11 min | 1,234,771 | 138 | 1,005 | 977 | 2,719 | 0 |

The promise check does not cover gRPC, the limits of a page's size, aligned proposal rounds, power loss or the datagrams' authentication. `docs/guarantees.md` names the other test for each, except gRPC, which shares the handler of HTTP/JSON and has `TestEveryProtocolServesEveryCall`.

A fresh clone with the code of `dda025d` and empty module and build caches ran the README's two commands: `zephyr dev` was ready after 77 s, and `make test` passed, with the format-1 fixture.

## Flaky tests

A test of the S3 gateway failed in CI, so all 51 test packages ran again and again with `-shuffle=on`, on 2 to 8 overloaded CPUs and on three successive commits. There were 7,887 runs: at least 105 of each package, and at least 2 of each under the race detector. Two tests failed.

| Test | Rate | Cause | Fix |
| --- | --- | --- | --- |
| `admin.TestServiceSplitsListsAndVerifiesAcrossCells` | 11 of 91 | The simulated cluster ran freely beside the test. The virtual time between two splits depended on the scheduler, and balancing could end with 5 and 3 ranges per cell instead of 4 and 4. | The test runs in lockstep with the cluster, under `synctest`, with the same assertions. 600 runs pass. |
| `raftlog.TestCrashAtEveryOperation` | 1 of 54 | A crash tore a frame, and recovery dropped it. A second crash tore the next frame at that offset, whose later blocks had the same bytes, and so completed the first. The test's seeds are fixed, but Pebble's `CrashClone` draws in map order. | Recovery zeroes the header after the last valid frame, at the cost of one fsync per boot. The test is unchanged, and 320 runs pass. |

The revived batch had never been acknowledged, and a store acts on its log only after a first write has succeeded, so no store could have given a wrong answer. Distinct terms for the test's batches would have hidden the case, and were rejected for that reason.

The first failure also showed that the pin of a manual split stays in its cell. A range that moves to another cell can merge there after the normal delay. That is documented, and not fixed.

## A route that no replica denied

On `c91b3aa`, seed 12028387 failed: after all faults had ended, a LIST timed out for 2 minutes. No answer was wrong. 89,999 other seeds passed, and 10,000 on a slow machine were stopped unfinished.

1. A cache had a route from before a split. The key's new range was in another cell, so no update replaced the route for that key.
2. The old range ID had a leader that the old route did not name.
3. The other replicas answered `NOT_LEADER`. Their newer route covered only the left part.
4. Only `RANGE_MISMATCH` counted against a route, so the cache never forwarded the request.

Since `b22805c`, `NOT_LEADER` with a later tag of the same range counts too. The other option was for followers to answer `RANGE_MISMATCH`. That needs a check in both the read and the write path, and a follower can be behind the cache.

## 30 minutes on `b22805c`

The run on `c91b3aa` was stopped by hand for that fix, and its figures are from its last progress report. Both had `-load 3` and shared 8 cores with the mutants.

| Commit | Seed | Time | Operations | Faults | Splits | Merges | Moves | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c91b3aa` | 14771038824984911092 | under 9 min | 701,149 | 79 | 577 | 547 | 1,682 | 0 |
| `b22805c` | 2378717509704669755 | 30 min | 3,910,768 | 375 | 3,000 | 2,951 | 8,202 | 0 |

On `b22805c`, seeds 13,000,001 to 13,100,000 pass, as do 12028387 and the unfinished 12,010,001 to 12,020,000. All 102 mutants of the simulation and all 5 of the promise check are detected.

At their default sizes these checks may never spill a deduplication record or remember a span of deleted keys. So a build of `90fc01a` that spills every closed bucket and remembers every run of deleted keys also ran: 600 seeds and 3 minutes of the promise check (165,901 operations, 30 faults) passed.

## After the new storage engine and consensus core

| Commit | Check | Result |
| --- | --- | --- |
| `4088772` | 19,200 seeds | 15 never recovered. An uncommitted absence of one voter stayed uncommitted after another voter was lost, because the new core counts acknowledgements only when they change. |
| `f906713` | Seed 23033345 | A store kept a peer's address inside a recycled frame, and dialed the overwritten bytes for good. The simulation now panics at such a dial. |
| `a385d62` | Seeds 25,000,001 to 25,100,000, and 254 mutants | All seeds pass, and all mutants are detected. |
| `a385d62` | The promise check with seeds 3366090896039328383 and 3382916050173398149, 14 minutes each | No finding in 2,024,715 and 2,273,469 operations, under 146 and 144 faults. |
| `a385d62` | The race detector on the engine's tests | The merger panicked on a cut file that began with local records. |

## Imports, backups and garbage

The check now also runs garbage collectors, imports and backups, on hundreds of ranges and about 150 MB per store of 64 MiB.

| Question | Choice | Why |
| --- | --- | --- |
| Which objects must be garbage? | A rule of the linearizability model: a write replaces a listed object if and only if it has `enqueue_previous`. | Without `return_previous`, only the order of the writes tells what each replaced. |
| What may a backup hold? | Each write's interval is kept for the whole run. A restored state must come from a write that was not provably replaced before the backup. | A restore ends long after the rounds that it overlaps have been checked. |
| How to get hundreds of ranges | `--max-range-size=2MiB` and an import. | Pinned splits would also have stopped the merges. |

Five more builds with a rule removed had the expected findings, in 16 to 78 s each: for a leak, a live entry, a cached miss after an import, a stale backup and a reused version.

Reading the changes since `ce7eed9` found two bugs and a gap. Each has a test that fails without the rule.

1. **An import could succeed without loading.** It skips the objects that a leader shows it, and that read had no ReadIndex. A deposed leader showed objects that had been deleted since. A frozen range answered too.
2. **The Go client reported an applied `AckGarbage` as shed.** It recognized writes by `first_sent_at`, which an acknowledgement lacks.
3. **The mutant `export-before-apply` survived 2,000 seeds.** The first guess, a new leader with unapplied writes, was wrong, because such a leader starts no ReadIndex round. The rule matters only if a follower applies a write before its leader.

The first two runs with imported data stopped at errors of the check itself. No assertion was relaxed.

- A range "acknowledged a write without a majority". It started between two buckets, and its probe had gone to the first range instead.
- A store kept its ID after a rollback of 1.5 s. Its cell had only imported keys, which nobody writes, so the saved disk was probably still current. Each rollback now writes to the store's ranges first, and the same seed passes.

The runs shared their cores with other builds and tests. The one with the race detector had `-load 1 -preload 20000`, and reported no race. The others had `-load 3 -preload 150000`, and 260 to 560 ranges.

| Commit | Seed | Time | Operations | Faults | Splits | Merges | Moves | Imports | Restored backups | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fa64a09` | 15438986022960538349 | 15 min | 1,434,507 | 109 | 1,547 | 1,220 | 9,489 | 70 | 13 | 0 |
| `8a5c8cf`, race detector | 13283967897680431360 | 7 min | 286,192 | 44 | 358 | 249 | 1,097 | 32 | 7 | 0 |
| `bf93809` | 10440733521435887419 | 30 min | 2,083,500 | 197 | 2,866 | 2,482 | 20,448 | 99 | 18 | 0 |
| `c6f7888` | 7318945037685859240 | 14 min | 1,140,844 | 106 | 1,512 | 1,204 | 8,436 | 64 | 11 | 0 |

Only the last run has the cancellation of revocations. None has `a898c36`, which removes the floor under the caches' store limit.

In the 30 minutes, three backups exited when their cache was killed, and succeeded when repeated. Connect reports a reset connection as `canceled`, which the commands did not retry. Since `2db2b42` they do.

These runs do not cover salvage, S3, `min_age`, or a write that keeps its `location`.

One changed test is less strict than before. With hedging, `TestKeysLeaveSlowCacheAndReturn` moves 14 to 16% of the attempts, and its limit rose from 14 to 20%. It gained limits on the number of attempts and on their delay.

On `5bbf9cf`, which has the last change to the product, a run of 12 minutes had 1,674,528 operations, 91 faults and no finding.

## An independent check after the fixes

A model-written checker of its own ran for 30 minutes on `18f4f3f`, with three and five replicas, imports, backups, drains and disks that drop unsynced writes.
Its first 30 runs had 1.5 million writes, 4.4 million key reads and 2,173 faults, and no lost write or wrong answer. The machine was heavily overloaded.
Most outages over 5 s were documented waits for witnesses. These were not explained:

| Faults | Seconds |
| --- | --- |
| Stores of 32 MiB restarted with stalled memtables | 24.1 and 13.7 |
| Two wiped witnesses and a rolled-back store | 13.3 |
| One lost witness, a wiped store and killed caches | 11.1 |
| A leader cut off from one follower, one witness and one cache | 8.3 |

## Power losses on real processes

Until `5e5bfa3c`, every crash in this check was a SIGKILL, which leaves the page cache intact. Only the simulation dropped unsynced writes, through the product's own file-system interface. So no test ran the real system calls, direct I/O and threads against a power loss. A model that wrote none of the product added that, and compared the check with the manual again.

| Option | Verdict |
| --- | --- |
| A loop device with ext4, shut down without a journal flush | Not built. A direct write reaches the backing file without an fsync, and both the log and the tables use direct I/O. |
| That, on a backing file that drops unflushed sectors | Not built. ext4 commits all earlier names with any fsync, so a missing fsync of a directory would rarely show. |
| A wrapper of the file-system interface, with an undo log for the harness | Not built. It puts a fault into the product, misses what uses `os` directly, and cannot test the previous release. |
| A FUSE file system in the test's process, with a durable state and a list of pending changes per inode | Chosen: `test/lossyfs`. A mount needs a privilege, so it is behind `-lossy-disks`, and the default run has no power loss. |

Two details decide what it finds:

- **An fsync takes up to 3 ms, and has no effect if its process is killed meanwhile.** Otherwise a log write would be unsynced only between two system calls. With the delay, 45 to 85% of the disks dropped something at their power loss.
- **After a power loss, no store may log that its disk is old or damaged.** A store repairs itself from its peers, so clients see a missing fsync only if a majority loses the same data.

A FUSE file supports no read with `RWF_NOWAIT`, so these runs read tables through the workers. The runs without the flag cover the loop's read queue. A block of 4 KiB is never torn, and the boot ID does not change.

### Promises that nothing checked under faults

| Promise | New check | The build that it catches |
| --- | --- | --- |
| Durability after a power loss | Five kinds of power loss | No fsync of the log, of a table, of the manifest or of the log's directory |
| A finished backup is durable | A restore of what a power loss would leave | No fsync of the repository's directories |
| `if_checksum`, `if_location`, reasons, and each field of an Update | A bucket with one sequential client and an exact model | `if_checksum` always holds, or an empty one is no condition |
| Scan filters, usage by class, `ListSpans` | The same | `min_size` is exclusive |
| Retained bytes, `min_age`, the garbage of attachments, a kept location | The same | Changes withhold no garbage; `min_age` is ignored |
| Settled outcomes | Puts that are sent as their window ends | A late write reserves no position |
| The proxy keeps every guarantee | A third of the Go clients and a sixth of the HTTP calls use a proxy, which is paused and restarted | The proxy changes a request ID |
| A restored range protects its versions | A delete without `versioning` after each restore | A restore does not record which keys have versions |
| A lost cell is restored, and serves nothing if it returns | `TestLostCellIsRestoredAmongCrashes` | A stream lacks a part; neither the controller nor the caches heed a replacement |
| gRPC, gRPC-Web and HTTP/2 | All HTTP calls had used HTTP/1.1, and now each picks a protocol | None of its own |

All these builds had the expected finding. The last one with two changes was built by hand, and is not among the mutants.

Two first attempts failed. The sequential client also made the late writes, and missed its build in 5 minutes: it was nearly always blocked in another call when a fault began. Independent writers found it after 22 s. And a replaced cell that ignored the answers of other cells still served nothing, because the root tells it too.

Salvage, `recover`, `rebuild`, the restore of one bucket, account limits, clocks and the S3 gateway are still checked only by the tests that [the check's page](../test/promises/README.md#other-tests-of-the-promises) and their packages have.

### Reading the new code

One sequence lost data. If the S3 gateway's directory was replaced by a current copy during an upload, the blob went to the old directory, the copy passed the check, and the PUT was acknowledged. It repeated on real processes, and passed without the replacement. Since `08c50010`, such a write fails.

The split of `Store` was compared function by function, with the receivers removed, and each handler's fields with its constructor. It changed no logic.

### Changed fault tests

Each fault test that changed after `9571e5ae` had this second reading. Two are less strict than before:

- `TestStoreReplacesHoldersThatWereRetiredWhileItWasDown` waits 20 ms more before its last power loss. That skips a real outage. Without the wait, 5 of 160 seeds failed, and in the two that were read, the range and the controller were still down after 60 s. A store reports its new holders when the change begins, and with three retired ones the change needs both others. A power loss at that report stops the range in 15 of 16 seeds. It is [a known issue](../docs/known-issues.md), found in the simulation and not repeated on real processes.
- `TestBatchOutlastsAnUnavailableRange` repeats a batch after a retryable error. One response must still have every result of the available range, but it need not be the first.

### 30 minutes in each layout, with power losses

Both runs had `-lossy-disks -duration 30m -load 3 -preload 150000`, at the same time, and each had four CPUs of a busy 32-core virtual machine. The binary was built from `14157653`, whose product code is that of `f9635641`.

| Layout | Seed | Operations | Faults | Of those, kinds of power loss | Disks that dropped changes | Splits | Merges | Moves | Imports | Restored backups | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Colocated caches | 9544134915339585070 | 2,214,679 | 136 | 30 | 170 of 204 | 3,270 | 2,998 | 13,018 | 87 | 11 | 0 |
| Separate caches | 10272657359383067636 | 2,209,841 | 128 | 29 | 172 of 231 | 3,272 | 2,963 | 12,514 | 92 | 11 | 0 |

About 310,000 operations of each run are the reads of the final audit. Each had 260 to 600 ranges, and the test's process used over 10 GB of memory. Five stores make a small cell, so neither had position holders.

These shorter runs had lossy disks too, on earlier commits and on overloaded CPUs:

| Run | Time | Result |
| --- | --- | --- |
| Six stores per cell, colocated | 9 min | No finding |
| An upgrade from the previous release, with 418,596 operations | 19 min | No finding |
| `-dense`, colocated, with 203,690 operations | 7 min | No finding |
| A lost cell, ten times | 1 to 2 min each | No finding |
| A lost cell after 12 minutes of load, in each layout, with about 240,000 records | 17 min each | No finding |
| Two runs at low priority under a load average of 500, one with the race detector | Stopped by hand | Calls timed out for over 90 s. The stores' threads had waited for a CPU over 50 times as long as they had run. |

In one of those two, the missing last listing of the garbage also caused a finding of "no leak", because the model then takes the latest entries for absent. The default run timed out in the same way in two runs under the race detector on two CPUs that other work saturated. The late writers have had a limit since. With less other work, it passed there three times in 85 to 123 s, and the check from before these changes once in 102 s.

Of the check's 31 mutants, 30 had their finding after these changes. "An uncertain write is reported as shed" survived its 5 minutes, on two CPUs, in which only 16 of 68,746 responses were `resource_exhausted`. It was not tried with the earlier check on today's product, so it is unknown which of the two has made shedding that rare. The check therefore says little about "no effect" under overload. `TestRepeatedWriteIsNeverReportedAsShed` and `TestWriteWithLostReplyAppliesOnceAndIsNeverRefused` are the tests of that promise.

## Containment

The check said little about overload, and its probes of an outage sent one call at a time. So a mode with a flood, an outage and quiet accounts was added, by a model that had not written the shares of memory or the turns by account.

**What may be asserted.** "No quiet call fails" is false on a starved machine, and the default run must pass there. Three criteria were tried:

| Criterion | Result |
| --- | --- |
| No call fails. | It is the strict run. |
| No five refusals in a row that each take under 250 ms, which is the shortest wait that a queue sheds. | A budget is full for a moment at the onset of any outage, and for longer on a slow machine. It would have failed by chance. |
| Each quiet caller eventually has 2 s without such a refusal, while the outage and the flood go on. | It is the default. It passed 5 of 5 runs on two CPUs beside a busy loop, and 2 of 2 there under the race detector. |

The first load was unfair, too. It started 800 stranded calls within 0.3 s, on a client with room for 750, and no budget can know that a call is stranded before its attempt ends. The callers now start over 2.5 s and pause after each call, so they fill a budget only if it keeps them for their whole timeout.

**What it found.**

- The build before the shares by destination fails the simulated form, with about 500 refused quiet calls, and the strict run. It passed the default run in all four tries: it refused up to 15 quiet calls per second, but in bursts. Longer timeouts of the stranded calls and larger caches did not change that. A longer period than 2 s might, and could fail today's build by chance, which refuses about one per second there.
- With those shares, 40 concurrent batches of one account still filled the memory of their HTTP/2 connection, and a quiet listing on it never had 2 s without a refusal. That is fixed.
- The simulated form found that [a lookup of a span waited for a dead controller](bugs/span-lookup-waits-for-own-controller.md).
- The mutant "an uncertain write is reported as shed" had 109 findings after the first fault.

**What is not met.** In the strict run on four saturated CPUs, 6 of 687 quiet calls failed, all 2 to 4 s into the outage of a range. Three found the Go client's 600 slots taken by the flood and by calls that had not stalled yet. Three were refused after 0.5 to 0.8 s at a cache or the proxy. It has not run on a larger machine.
