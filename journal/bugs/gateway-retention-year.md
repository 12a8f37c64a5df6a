# A retention beyond the year 9999 could not be read

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** After a PUT with a retention until `9999-12-31T23:59:59-05:00`, GetObjectRetention answered 500.

**Cause.** That time is in the year 10000 in UTC, which RFC 3339 cannot express.

**Fix.** The decoding of a record limits the time to the end of 9999, which also covers the stored ones. PutObjectRetention with such a time
failed within versitygw with 500, so the gateway now refuses it before, with `InvalidArgument`.

**Tests.** `TestRetentionBeyondTheYear9999IsReadable` and `TestPutObjectRetentionRefusesADateBeyondTheYear9999`.
