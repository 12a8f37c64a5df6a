# The gateway ignored unknown elements of a completion and of tags

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** A completion with `<part>` instead of `<Part>` answered 200, and the object lacked that part. Tags outside `<TagSet>` removed
all tags. A completion with a wrong `Content-MD5` succeeded.

**Cause.** `xml.Unmarshal` skips what it does not know. Only three operations listed their elements, and by name, without a position.

**Fix.** Every operation with an XML body has a schema of paths. An unknown, misplaced or repeated element and stray text get `NotImplemented`.
A completion verifies its `Content-MD5`.

**Cost.** A second pass over the body of a completion and of DeleteObjects.

**Test.** `TestNoPartOfADocumentIsIgnored`.
