# `import-unproven` skips a plain object that once had versions

**Found by** an independent model-run test of upgrades and salvage. The command wrote none of 1,000 plain objects whose second version had been removed with `enqueue_previous`. The fourth version wrote all.

**Cause.** Since [a key remembers its enqueued locations](put-restores-freed-location.md), the head of its history outlasts the last noncurrent version. Any record of the history made a key undecided.

**Fix.** A head that counts no version is no history. The command does not load it, so the imported object remembers none of those locations.

**Test.** `TestHeadWithoutVersionsLeavesAPlainObjectDecided`.
