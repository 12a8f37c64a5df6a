# A partial backup skipped a healthy range that had just split

**Found by** an independent model-run test of the operator's tools. The third release has it too.

**Symptom.** Without any fault, `backup --allow-partial` took a span from the previous backup, and the restored cluster lacked acknowledged puts. Both commands printed the span as older.

**Cause.** The command skipped every span that one listing showed as unavailable or unreported. The reports of a split arrive one by one, so a healthy range looks like that for a moment.

**Fix.** The command lists the ranges again until every key has been in an available range at least once, for up to 10 s. It skips only the others. The tester's script failed within 81 backups in each of four runs, and now passed 302.

**Rejected.** Trying each export would cost a timeout for each range of a lost cell.

**Cost.** A partial backup starts 10 s later if a span is unavailable.

**Test.** `TestPartialBackupSkipsOnlyTheKeysThatStayUnavailable`.
