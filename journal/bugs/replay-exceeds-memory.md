# A store that restarted with less memory exceeded it

**Found by** an independent model-run test of the storage engine and the disks. The manual admitted it.

**Symptom.** A store of 4 GiB is killed with 225 MiB of unflushed puts, and restarts with `--memory 256MiB`. It peaked at 328 MiB.

**Cause.** The boot loaded every unapplied entry of the log, and the previous memory decided how many there can be.

**Fix.** The boot keeps the data of the newest unapplied entries, up to the limit that applied ones have. Of each older one it keeps the location and a checksum, and the apply worker reads it again. Admin entries and uncommitted ones are always loaded, so every decision about splits, merges and elections sees what it saw before.

- An unloaded entry is never sent, and is truncated as soon as it is applied. The limit on applied entries would have truncated it too.
- No checkpoint starts while one exists, because that would release its segment.
- A replica that cannot apply, because of damage or a missed import, loads the rest. It may have to send them, and must not hold up the checkpoints.

**Rejected.** Lending the page cache is not enough, because the entries can be larger than the whole memory. Applying them in a separate pass before the store opens would have been a second implementation of the replay of splits and merges.

**Cost.** The unloaded entries are read twice, and every entry in memory takes 8 more bytes. Each unloaded one still takes about 100 bytes until it is applied.

**Tests.** `raftlog.TestRecoveryBoundsTheDataOfUnappliedEntries`, `TestUnloadedEntriesAreReplayedAndNeverSent`, `TestCheckpointSavesUnloadedEntriesThatCannotBeApplied`. The simulation's smallest limits unload every committed write at each boot.
