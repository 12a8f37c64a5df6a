# A crash during an import stopped a range for good

**Found by** an independent model-run review of liveness.

**Symptom.** All stores were killed soon after a split, with an import's entry in their logs. The new range, with other buckets' objects, never served again. A restore uses the same path.

**Cause.** A store deleted a staged upload if it had no replica of its range. After a boot that also holds for a range whose split is still being replayed. Every replica deleted its copy, and each then asked the others for a snapshot.

**Why the tests missed it.** The random simulation created its importer after the faults had ended, so its import workload never ran.

**Fix.** An upload without a replica stays until the replay has ended. It costs nothing.

**Wrong guesses.** Restarting all stores in the simulation found nothing in 124 import seeds, because the replay ended before the first tick. The fault now also slows the disk. The revived workload never settled in seeds with ranges of 2 KiB: only the stores had that limit, so the controller merged what they split. A real node gives both the same value, and import seeds now do too. Those with such ranges import 50 distinct keys instead of 1,500.

**Tests.** `TestStagedFilesOutlastTheReplayOfTheirSplit`. The mutant `import-files-deleted-during-replay` failed 8 of the first 60 import seeds.
