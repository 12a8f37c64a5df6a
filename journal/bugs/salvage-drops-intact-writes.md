# Salvage dropped intact writes, and did not list the loss

*Superseded by [an exact salvage](../exact-salvage.md), which has replaced this code and its tests.*

**Found by** the project's own records and three independent model-run tests.

**Symptoms and causes.**

| Disk | Result | Cause |
| --- | --- | --- |
| One bad log frame | All unflushed writes lost | The log was opened as a store opens it. |
| A missed import, or a write that reads a damaged file | The range's later writes lost | The replay ended at the first failure. |
| A state older than its log | The whole log dropped, silently | No log continued the state, which counted as having none. |
| A bad file of deduplication records | Nothing saved | The state machine loaded them. |
| A bad file of garbage records | Their objects lost | Damage was widened to the owners' keys. |
| A replica that had left the store | Old objects, as if current | Nothing compared the descriptor with the replica. |
| A file whose reads fail with `EIO` | Nothing saved | A store must not take that for damage, and salvage used its rule. |
| A full `--temp-dir` | A hang that only SIGKILL ended | A flush waits for space, and the replay had no context. |

`backup --allow-partial` also skipped a healthy range if an outdated replica started inside it.

**Fix.** Salvage reads every valid frame, and treats an unreadable block as a damaged one. Entries that continue a state apply exactly, also after a missed import, whose entry has its versions. The others apply by key, with versions that no client can hold. A span that may lack writes is marked in the manifest, is listed, and needs `restore --allow-partial`. A complete copy that is at least as new clears the mark. A partial backup judges each key by its range of the highest generation. A full disk or a signal ends the replay.

**Limits.** Later fixes [decide conditional writes](salvage-drops-decidable-writes.md) and [combine two copies](salvage-keeps-one-copy.md). A disk whose engine manifest is damaged is refused. Damage to the last frame looks like a torn write.

**Tests.** Those in `test/scenarios/salvage_test.go`, `TestDamageCostsOnlyTheKeysOfItsFile`, `TestWorkingCopyHasTheReadableBlocksOfAFile`, `TestFullTemporaryDirectoryEndsTheReplay`, `TestCancellationEndsTheReplay` and `TestOutdatedRangeDoesNotHideAHealthyOne`. The simulation's salvage check now also runs in seeds with lost, old and damaged disks.
