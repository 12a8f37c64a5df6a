# After a restore, the collector removed the blob of a live object

**Found by** an independent model-run test of the clients and the gateway.

**Symptom.** A killed gateway left the intent of a committed PUT. A backup read the object, and read the intents only after the object had been replaced and the intent had expired. The restore and the adoption succeeded, and one `--retention` later a GET of the object failed. `backup --allow-partial` gave the same state without a race.

**Cause.** The collector enqueues a blob under its intent's key, on the evidence of the object's key. A backup is consistent only per key. For the same reason the collector could remove the blob of a restored claim, whose upload then ended without an object.

**Fix.** Before it removes an intent's blob, the collector resolves the upload's claim and reads the key again, which also covers `zephyr recover`. An adoption acknowledges the entry of a live blob at once. Otherwise that entry would shorten the blob's retention after a later overwrite.

**Cost.** One more read and one failing write for each expired intent, or two of each for a completion. An adoption reads one key for each such entry.

**Tests.** `TestEnqueuedIntentFreesNoBlobOfAnObjectOrClaim` and `TestAdoptionAcknowledgesOnlyTheIntentOfALiveBlob`.
