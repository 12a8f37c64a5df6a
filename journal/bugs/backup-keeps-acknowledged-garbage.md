# The garbage records of one key came from several moments of a backup

**Found by** an independent model-run test of backups, [as an observation](import-input-and-dump.md).

**Symptom.** A client replaced an object and acknowledged its oldest garbage record in turn, so the key never had more than 3,000. Its backups had 3,019 to 3,116, and a restored cluster handed out the acknowledged ones again.

**Cause.** Each part was one request with its own view of the storage engine, and a part could end among one key's records.

**Wrong guesses.** The bug seemed to need a key with many megabytes of garbage. In fact a part that was full of garbage ended at any record, and later backups kept that bound. It also seemed that no version could be both live and garbage. By reading, `--allow-partial` could put a new first part beside the previous backup's object, if the range failed in between.

**Fix.**

- A part ends before a key, unless that is its first key. An online backup plans no request that starts among a key's records.
- If a part still divides a key, the store retains its view, and the next request names it by the range's position. The view keeps one of the store's two export slots, so no more views are open than before. It is closed after 10 s without a request.
- The job accepts a key's parts only if all have one position. After a new leader or a lost view it starts the key again, and fails at the 20th time. A partial backup skips the whole key.

No stored format changes. `ExportPart` has three optional fields. With the command or the leader of an earlier release a backup succeeds as before, with the bug. A cache of that release passes the fields on.

| Rejected option | Why |
| --- | --- |
| One part for all records of a key | A client could take a store past `--memory`. |
| Repeat the key's parts until two rounds agree | The backup need not end while a collector runs. |
| Read the object first | The result is harmless, but is still no state that the key has had. |

An independent model-run test showed a second effect of the old bounds. After `recover`, an incremental backup that reused one left a version neither live nor garbage. Such bounds are no longer reused.

**Cost.** While such a key is exported, its view pins memtables and files during the writes to the repository too. An interrupted command can delay the next by 10 s. An incremental backup writes all records of such a key again once its oldest are acknowledged: with 3,000 records of 2 KB it took 0.8 s instead of 0.2, in two backups each. The first backup after the upgrade may rewrite the parts next to an old bound of that kind.

**Tests.** `TestBackupHasOneStateOfEachKey`, `TestIncrementalBackupPlansWholeKeys`, `TestKeyRestartsAfterItsViewIsLost`, `TestPartialBackupSkipsAWholeKey` and `TestRetainedViewsKeepTheirSlotsUntilTheTimeout`. On separate processes, 6 of 6 backups of 3fe7b7f had a wrong count of records for some key, and 0 of 16 with the fix, ten of those while stores restarted. 3fe7b7f restored them all.
