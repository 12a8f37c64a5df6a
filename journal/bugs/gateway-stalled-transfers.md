# Stalled uploads blocked a gateway for good

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** 1,024 clients stopped within the body of a PUT and stayed connected. Every later request got `SlowDown`.

**Cause.** A request held its slot without any timeout. By reading, 4,096 stalled downloads held all connections in the same way.

**Fix.** A read within a handler ends after 20 s without a byte, with `RequestTimeout`. A stalled download is not ended, because a player or a
pipe may pause. After 20 s its connection can be evicted like an idle one.

**Cost.** A timer for each read of a body and each write.

**Tests.** `TestUploadWhoseBodyStallsIsEnded` and `TestStalledDownloadLastsUntilItsConnectionIsNeeded`.
