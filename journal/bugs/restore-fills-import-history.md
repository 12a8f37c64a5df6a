# A backup of many parts never restored

**Found by** an independent model-run test of backups.

**How it showed.** With 500 parts and keys of 1,000 bytes, every run ended with "superseded", for `restore --cell` after the cell was replaced.

**Cause.** Each request of 16 parts started new spans in the range's import history. At 256 KiB the history dropped the restore's own input, and fenced its run.

**Fix.** Every entry records its span from the start of its stream, so a stream leaves one span per keyspace. That claims the earlier requests' keys as loaded,
which is true only because [a recovery now ends the run](load-continues-after-recovery.md).

**Cost.** The stream's start is a field of version 6. In a cluster of version 5 the command reads the files itself.

**Test.** `TestBackupOfManyPartsLeavesOneSpanPerKeyspace`, which reaches the real limit with keys of a random length.
