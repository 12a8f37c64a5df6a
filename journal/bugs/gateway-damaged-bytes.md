# The gateway served damaged bytes, and gave their copies valid checksums

**Found by** an independent model-run test of the S3 gateway. [An earlier fix](gateway-truncated-upload.md) had left it open.

**How it showed.** After one flipped bit in a file, GET answered 200. A copy with another algorithm and a copied part got checksums of the
damaged bytes, so no client could detect the damage any more.

**Cause.** Only sizes were checked.

**Fix.** The record's checksum verifies only a whole read, and the AWS CLI reads and copies every large object in ranges. So each file has
checksums of up to 512 blocks, and the one reader that all paths share verifies each block before it returns its bytes. A GET
verifies its first 8 MiB before it sends a status. A file without
checksums is verified once against its ETag, together with all parts of its object, and then gets them.

The checksums are in an extended attribute, which follows hard links, ends with its file and needs no further fsync. A trailer would fail
the size check of running earlier gateways, and they would leak a second file. In the manifest, those of 10,000 parts would be read at
each GET. A clone that cannot link copies the source's checksums, because new ones would certify the damage.

**Cost.** Each byte is read twice, the second time from the page cache. In three alternating runs on 4 CPUs of a busy host, GETs of 64 MiB fell from
29 to 38 per second to 22 to 31. With a window of 8 MiB throughout they were at 20, presumably because the client idled during each window.
GETs of 1 KiB by 32 clients went from 8,900 to 11,000 to 7,800 to 11,800.
A small range reads its whole block: 64 KiB, or 1/512 of a file above 32 MiB. The first read of an earlier object
takes as long as reading all of it.

**Tests.** `TestDamagedBytesAreNeitherServedNorCopied`, `TestDamagedBytesOfAnEarlierReleaseAreNeitherServedNorCopied`, and in package
`blobstore` the random `TestReadReturnsNoDamagedByteAndFailsOnlyNearOne`.
