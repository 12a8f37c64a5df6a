# Overlapping or interrupted backups deleted or shadowed the successful one

**Found by** two independent model-run tests, of backups and of their leads.

**Symptom.** Two runs of `backup --keep 1` left no backup, and one reported success. The late manifest of an interrupted or killed run replaced that of its successful repetition, so a restore lacked writes or files. The loser of a race sometimes exited with 4.

**Cause.** A job wrote its manifest, and withdrew it afterwards if it had lost. Meanwhile, or for good after a kill, two manifests had one number, and the checksum decided between them.

**Fix.** A job first writes an empty claim, and then looks for others. A later job takes a higher number, and revokes a claim whose manifest it does not see. `Job.Commit` has the argument. Pruning considers only backups up to its own. Among equal numbers that an earlier release has left, a restore takes the latest whose files exist. A loser names the conflict and exits with 1.

**Rejected.** One name per number with `If-None-Match` is shorter, but a server that ignores the header would lose backups silently.

**Cost.** One more write per backup. A run that is interrupted while it commits skips a number and leaves an empty file. Two runs that commit within one request of each other may both fail, as before. Manifests have format version 2, which earlier releases refuse.

**Tests.** `TestInterleavedCommandsKeepEverySuccessfulBackup`, `TestLateManifestOfAnInterruptedBackupIsNoBackup`, `TestLatestCompleteManifestOfOneNumberIsChosen` and four mutants.
