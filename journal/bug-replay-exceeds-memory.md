# A store that restarts with less memory can exceed it

**Found by** an independent model-run test of the storage engine and the disks. The manual admitted it.

**Symptom.** A store of 4 GiB is killed with 225 MiB of unflushed puts, and restarts with `--memory 256MiB`. It peaks at 328 MiB.

**Cause.** The boot loads every unapplied entry of the log, and the previous memory decided how many there can be.

**Not fixed.** Raft and the applier take an entry's data from memory, so a fix must load entries on demand. Lending the page cache is not enough, because the entries can be larger than the whole memory. Neither was built. A store that is stopped with SIGTERM flushes first and is not affected.

**Test.** `raftlog.TestKnownBugRecoveryLoadsAllUnappliedEntries`.
