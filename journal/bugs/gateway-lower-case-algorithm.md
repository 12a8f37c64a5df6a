# A copy with a checksum algorithm in lower case made its object unreadable

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** CopyObject with `sha256` committed and then panicked. So did every later read that asked for the checksum, as current
SDKs do.

**Cause.** versitygw validates that header in upper case, but passes it on unchanged for a copy. The gateway stored the name, and looked up a
struct field by it.

**Fix.** CopyObject and the decoding of a record convert the name, so the records of the previous release are readable again. An unknown
algorithm in a record is omitted from the response.

**Tests.** `TestCopyAcceptsAChecksumAlgorithmInAnyCase`, and `TestReleasedDataOfFormat2OpensWhole`, whose fixture has such a record.
