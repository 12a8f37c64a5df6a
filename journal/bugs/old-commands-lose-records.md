# The previous release's backup and salvage lost the new records

Against a finalized cluster, the `backup` of 4aa021f succeeded. The stores wrote every keyspace, but the command labelled the manifest as format 3,
so the `restore` of 4aa021f accepted it and would skip versions, changes and attachments. The manual only warned.

A check of all its other commands found a second case. Its `salvage` reads no identity file, and exported a finalized disk without the version history:
49 bytes where the backup had 111. Its `import` and `restore` were refused already, and its other commands write no stored record.

| Command | Fix |
| --- | --- |
| `backup` | `ExportPart` names the caller's release, as `LocateKey` does. The cache refuses an older one, and checks the returned part too, because a range can reach version 5 before the cache hears of it. |
| `salvage` | A released binary cannot be changed, so the disk must stop it. It refuses a log segment of an unknown format, so a store of version 5 keeps an empty file with such a name, which says why. A higher version of the engine's manifest would have needed a gate inside the engine. |

The marker is in the `log` directory, so the old salvage still accepts a disk that has lost that whole directory.

`TestNewCallsAndFieldsNeedFinalizationOnEveryInterface` runs the real old binary.
