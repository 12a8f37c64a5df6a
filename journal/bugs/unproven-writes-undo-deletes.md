# `import-unproven` created deleted objects, also in a surviving cell

**Found by** an independent model-run test of backups.

**How it showed.** Objects were put in one cell, migrated to another, and deleted there. After the first cell was lost, its log still had the puts, and the runbook's last step
created all 100 objects in the live range. The manual also admitted that the command undid a delete since the restore.

**Cause.** The only condition of such a put was `if_absent`.

**Fix.** The command writes only the keys that the ranges' import histories show as restored. The restore of a partial backup opens a span that records all later deletes,
and a put that creates a key is checked against it when it applies. The span has a fixed input ID. A digest of the file would forget the deletes each time that an operator edits it.

At first the span also recorded the command's own deletes, and 4,000 of them blocked its puts. They repeat deletes from before the restore, and are now left out.

**Cost.** The command needs the admin certificate and cluster version 6. After such a restore, about the first 1,000 deletes of each bucket in a range are slower. Beyond those,
creating a key needs `--recreate-deleted`.

**Tests.** `TestUnprovenPutUndoesNoDeleteSinceTheRestore`, `TestUnprovenDeletesBlockNoUnprovenPut`, and the promise check.
