# A restore issued versions again, and a repetition chose another backup

**Found by** independent model-run tests of backups and of the operator's tools.

**Symptom.** Two clusters from one backup gave different objects of one key the same version, so a stale conditional delete succeeded. So did a restored cluster and its source, after a `recover` there. A repeated restore refused its own cluster once a newer backup existed.

**Cause.** The first new version depended only on the manifest, so that a repetition could recognize it, and its gap of 2^40 equalled that of `recover`. A repetition took the newest manifest.

**Fix.** The ranges store which backup is being restored, and with which version. A repetition continues that backup, and every run prints its number. The gap is 2^48, plus one for each 16 ns of the backup's age. So a later restore starts above an earlier one.

**Limit.** If the second command's clock is behind the first one's, or the first cluster has used `recover`, its versions can be lower. They then equal a held one only by chance. [A later fix](second-restore-lowers-versions.md) removes that limit.

**Cost.** Versions pass 2^53 after about 30 successive restores. JSON carries them as strings.

**Test.** `TestRepeatedRestores`.
