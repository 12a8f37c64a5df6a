# A real bad sector was a crash loop

**Found by** an independent model-run test of the storage engine, on a block device that reports medium errors.

**How it showed.** One unreadable block in a table file, or in the unused end of the log, ended the store with `no data available` at every boot.

**Cause.** The [handling of bad sectors](bad-sector.md) tested for `EIO`. Linux gives a direct read `ENODATA` for a medium error, and `EILSEQ` for a failed
integrity check. The earlier tests had injected the error that the code expected.

**Fix.** `diskerror.IsMediumError` has all three, and replaces each test for `EIO`.

**Cost.** None.

**Tests.** `TestBadSectorIsDamageToTheSpanOfItsFile` and `TestBadSectorAtBootIsDamage` inject each of them.
