# A page of a scan began a key without its newest version

**Found by** an independent model-run test of the changes for overload. It is in 721eff7e too.

**How it showed.** A page of a `Scan` with `includes_history` ended before a key whose latest version was a delete marker. A put of that key was then acknowledged, and the next page
had the key's older versions without it. The manual says that a page shows every write that was acknowledged before its request.

**Cause.** A page that ends before an object resumes at the start of that key. One that ended before a marker resumed at the marker's own position, which follows all newer versions.

**Fix.** A page that ends before a key's latest version resumes at the start of the key, whatever that version is. A page that ends at its work limit among a key's deleted records
still resumes there, because it must make progress.

**Tests.** `TestScanPageStartsAKeyWithItsNewestVersion`.
