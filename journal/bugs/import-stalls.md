# Imports and restores stalled on a healthy cluster

**Found by** an independent model-run test of backups, a survey of flaky tests, and the project's own records.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a kill or a briefly full disk, every attempt failed for lack of upload capacity. | An attempt that one store refused kept its upload on the others for 30 s, and retries took each slot as it expired. | A failed upload is aborted on all stores. | `TestRefusedUploadHoldsNoCapacityOnOtherStores` |
| A low `--max-rate` never loaded anything. | A chunk took longer than the stores' idle timeout. | A part ends when nothing of it has been sent for 5 s. That also bounds a burst. | `TestSlowSourceOutlastsTheIdleTimeoutOfAnUpload` |
| A healthy follower needed a snapshot of the whole range. | One error of a connection from before its restart dropped it. The test ended before the snapshot. | A follower is left out only after 2 s of failures. | `TestImportSurvivesAPowerLossOfAllStoresAtEachSync`, which now waits for a snapshot |
| A long move ended the command. | It counted against `--timeout`. | The loader waits up to an hour for a move. | `TestMoveDoesNotCountAgainstTheTimeoutOfAnImport` |

**Cost.** An import waits 2 s once for a dead store. A stream below 1.6 MiB/s goes through the log. The uploads of a killed command still take 30 s to expire. An upload still waits 15 s for a silent follower, which is the time that a sync may take.
