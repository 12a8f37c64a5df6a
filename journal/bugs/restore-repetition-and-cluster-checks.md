# Restores and backups misjudged their target

**Found by** two independent model-run tests, of the operator's tools and of the fixes, as leads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restore that was killed after its last entry could not be repeated: "the cluster is not empty". | The last entry only raised the version counters, as a client's put does. | It marks the restore as complete, and a range notes its first delete. A repetition succeeds without a change if no client has written since. | `TestRepeatedRestores` |
| A repeated restore created objects again after clients had deleted all that it had loaded. | An empty cluster counted as a new one. | Not while that restore is interrupted. | `TestRepeatedRestores` |
| With a wrong `--cluster-id`, `restore` printed nothing for two minutes. | The mismatch is `unavailable`, which the loader retries. | It first makes one call without retries, like `import`. | `TestRepeatedRestores` |
| Any cluster could supersede and prune the salvage of a disk without an identity file. | The cluster ID 0 matched every ID. | Only another salvage may follow such a backup. | `TestClusterDoesNotSupersedeTheSalvageOfAnUnknownOne` |
| `backup --full` accepted another cluster's URL if it could not read the newest manifest. | It ignored every error of that read. | It takes the ID from the newest intact manifest, and fails on other errors. | `TestFullBackupTakesTheClusterIDFromAnIntactManifest` |
| `restore` exited with 4, which means that nothing has changed, if a cell began to drain during it. | It passed on the code of a refused split. | That is a plain failure. | `TestRefusedSplitIsNoFailedCondition` |

The first version of the first fix also succeeded if a newer backup had followed the complete restore, and so left the cluster with old data. An independent model-run test found that. Only an interrupted restore now selects its own backup.

**Cost.** Two fields in a range's import history. `restore` fails at once if its endpoint is unavailable at the start.

`TestBackupRestoresIntoAClusterOfAnotherShape` required the first symptom. It now requires the same refusal after a client's put.
