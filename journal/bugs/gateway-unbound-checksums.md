# The gateway trusted the checksums of a file, and the sizes of a copy

**Found by** an independent model-run test of the gateway's fixes.

**How it showed.** After two files of equal size were exchanged, GET returned the other object's bytes. One flipped bit in the attribute made intact
bytes unreadable. A gateway started on a copy with a file of zeros, and the intact original was then refused.

**Cause.** Nothing tied [the attribute](gateway-damaged-bytes.md) to the record or protected it, and [the check of a copy](gateway-incomplete-copy.md) read no bytes.

**Fix.** The attribute has the file's MD5, which must agree with the ETag, and a CRC of its own. The blob's ID would not do, because hard links share
the attribute. An attribute that fails either check counts as missing, so the blob is verified against its ETag and gets a new one. The first start on
a copy reads every blob through the same reader. An adoption still checks only sizes, because `--delete-missing` would delete a version for one bad bit.

**Cost.** The first start on a copy reads the whole directory, and so does an upgrade that comes with a reboot. A multipart ETag proves the MD5 of one
part only together with all others. So a gateway's first read of such an object opens each part, and fails if one is missing. It caches 4 MiB of those MD5s.

**Tests.** `TestExchangedFilesAreNotServed`, `TestDamagedChecksumAttributeIsRepaired` and `TestIncompleteCopyIsRefusedAndLeavesTheOriginalCurrent`.
