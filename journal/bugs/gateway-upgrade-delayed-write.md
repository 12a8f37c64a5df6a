# A delayed write of a killed gateway upgrade replaced an acknowledged part

**Found by** an independent model-run test of the S3 gateway.

**How it showed.** The first new gateway was killed while one write of its conversion was delayed. The next start finished the upgrade, and a
client uploaded a part again. The delayed write then restored the earlier part. A delayed write of the owner record made the upgrade look
unfinished, so no further gateway started.

**Cause.** The conversion waited for the late writes of earlier gateways, but its own had no conditions.

**Fix.** The owner record is written with `if_revision`. Each converted upload and part is written with an intent, and each run fences a
bucket's intents first. `if_absent` would hold again after a completion, and a wait would add a minute to the outage. The deletion of a part by
`--adopt --delete-missing` has `if_revision` for the same reason.

**Cost.** One more write for each converted upload and part.

**Test.** `TestDelayedWriteOfAnInterruptedUpgradeChangesNothing`.
