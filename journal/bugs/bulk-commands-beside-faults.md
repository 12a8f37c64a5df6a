# The promise check tolerated failed imports, backups and restores

**Found by** the project's own records.

**Symptom.** The check repeated a command up to five times after any failure. That had once hidden three backups that died of a broken connection.

**Fix.** A run may now fail only at its first call, which has no retries so that a wrong endpoint is reported at once, and never in the restored cluster, which has no faults. Reading the commands for other failures found two:

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restart of the endpoint ended a large import or restore, whatever its `--timeout`. | The splits had three attempts. | They are retried for the timeout. | `TestSplitOutlastsARestartOfTheEndpoint` |
| By reading, a restore divided by zero if the endpoint named no cell. | The list was not checked. | It is an error. | `TestEndpointWithoutCellsIsAnError` |

## Two waits that are no bugs

**An upload waits up to 15 s for a silent follower.** That is the time that the follower's sync may take. The command does not fail, and later uploads leave out a follower that the leader does not reach. Giving up earlier would cost a slow but healthy follower a snapshot of the whole range.

**A cluster of the first version with a dead store does not serve after its upgrade until `zephyr remove`.** The second version served after 31 s, because it skipped a silent voter on time alone, which could lose a write. The first version records no absence of a voter, and the upgrade restarts every witness. So nothing tells a store that died long ago from one that has the only copy of a write that another disk has lost. On separate processes, with the store dead for 1 s and for 45 s, `status` named the store and the command, and the cluster served within 0.1 s of that command. The changelog has the step.

## A crash during a restore

All stores and the command were killed while the stores installed an upload into ranges from a recent split. In three of three runs the repetition succeeded, with all 30,000 objects on equal replicas. A restore uses the same staging as an import, so [that fix](staged-files-deleted-during-replay.md) covers it.

The case needs a slow replay before the split, and a restore needs an empty cluster. Refused puts replayed too fast, and with a thousand deletes the stores flushed, so the second version passed both. With 1,500 large puts to 20 keys that were then deleted, the repetition failed on the second version in two of two runs, and succeeds now.
