# A partial backup skipped a range that still served reads

**Found by** an independent model-run test of the backup fixes. No release has it.

**Symptom.** With one follower and all witnesses down, `backup --allow-partial` took the range from the previous backup and succeeded. The restored cluster lacked acknowledged writes.

**Cause.** The listing had begun to call such a range unavailable, because it commits no write. The command skipped every range in that state.

**Fix.** It tries a range without witnesses if a majority of its voters is up. That state hides whether there is a leader, so the range is skipped [like a leaderless one](partial-backup-skips-ranges-of-failed-endpoint.md) if the export fails.

**Cost.** The listing names no leader for such ranges, so only two of their parts are exported at a time. One that cannot be read takes `--timeout`.

**Test.** `TestPartialBackupTriesARangeThatLacksOnlyItsWitnessesAndAMinority`.
