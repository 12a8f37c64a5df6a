# A resumed restore of a bucket skipped versions

An independent model-run review read how `zephyr restore --bucket --resume` continues a key. It looked for the newest version in the backup with the
`source_version`, `modified_at` and `location` of the key's latest. Those are not unique without a `source_version`: the writes of one log entry share their time,
a replicator may set whole seconds, and empty objects and delete markers have no location.

On real processes, a key had 40 versions with one `modified_at` and no location, and the restore was killed after 15. The resumed run took the 15th for the
40th, wrote nothing and exited with 0, so an old object was current. With distinct times it wrote the other 25.

Comparing more fields would still confuse two equal markers around a version. So if several writes match, `findLatestIndex` counts the key's versions, and
continues after that many. If the write at that index does not match, the key is skipped and the command fails. `TestResumeAmongVersionsWithEqualTimesAndLocations` shows it.
