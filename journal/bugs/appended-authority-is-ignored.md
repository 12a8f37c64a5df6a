# An appended authority was silently ignored

**Found by** an independent model-run test of the reports.

**How it showed.** An authority whose file began with a byte order mark was appended to `ca.crt`. The node reported a successful reload, and refused that authority's clients.

**Cause.** The PEM decoder skips what it cannot read, and a certificate pool is content with one valid block.

**Fix.** Byte order marks are removed. A certificate that would still be skipped, in `ca.crt` or in the chain, makes the file invalid: a damaged or indented block, a missing newline, or UTF-16.

**Cost.** A node with such a file no longer starts, and names it.

**Tests.** `TestAppendedAuthorityIsTrustedOrReported`.
