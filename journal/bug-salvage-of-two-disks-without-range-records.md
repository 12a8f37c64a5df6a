# The salvage of two disks without range records can regress keys (open)

**Found by** reading the code during the fix in [bug-salvage-keeps-one-copy.md](bug-salvage-keeps-one-copy.md).

**Symptom.** Two disks have lost the table files with their range records. One has a later put in its state, and the other an earlier put of that key in its log. In either order the result has the earlier value, although the current disk alone gives the later one. The span is listed as incomplete, so `restore` needs `--allow-partial`.

**Cause.** Neither state has a log position. `compareWithoutPosition` orders the copies by their versions, but the first salvage has raised its counter by 2^36, so the second disk never counts as later. And every logged write counts as later than a state without a position, so it replaces the newer object.

**No fix yet.** The replay gives logged writes new versions, so they cannot be compared with the other disk. A part would have to store the highest original version of its state, which changes the backup format. That was not attempted. Salvage each such disk to a URL of its own, and restore the more recent one.

**Test.** `TestKnownBugTwoDisksWithoutRangeRecordsRegressAKey`.
