# A commented-out certificate prevented a node's start

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With `# ` before each line of a retired authority in `ca.crt`, a node exited at its start. The previous release accepted the file.

**Cause.** The new check for certificates that the PEM decoder skips counted every BEGIN marker, also those in comments.

**Fix.** The count leaves out lines that begin with `#`, `;` or `//`. It has no cost.

**Tests.** The case "disabled authority" in `internal/net/certs/appended_test.go`.
