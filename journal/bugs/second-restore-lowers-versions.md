# A second restore issued lower versions than the first cluster

**Found by** an independent model-run follow-up of earlier leads.

**How it showed.** After a `restore --cell` or a `recover`, a restore of the same backup into a new cluster issued lower revisions for a key, for up to 10 hours.
A consumer that skips handled revisions would have lost those changes.

**Cause.** Only [the age of the backup](restore-reuses-versions.md) separated two restores, and one recovery skips as many versions as 5 hours of it.

**Fix.** A restore skips 2^51 versions, which exceeds 7 restores of a cell. It records its first version in the repository, and a later one starts 2^51 above
the highest record. That needs no clock. A faster age could not do it: it would have to pass 2^48 in the 12 s of a replacement, and use up all versions in 9 days.

The first fix took the greater of the record and the age. A model-run test then got one version from two restores with `--read-only`, so the age is now added.

**Cost.** A restore writes to its URL, or needs `--read-only`. A URL has room for 4,096 restores of recent backups, and versions pass 2^53 with the fourth. Restores from two URLs
of one lineage still share no record.

**Test.** `TestRestoreStartsAboveTheRecoveriesOfEarlierClusters`.
