# Multipart uploads ran a gateway out of memory after many failed PUTs

**Found by** an independent model-run test of the clients and the gateway.

**Symptom.** 150,000 PUTs failed on a read-only disk. After the fault, 32 concurrent completions of one byte took the gateway past a limit of 2 GiB.

**Cause.** A PUT that cannot remove its blob leaves its intent for 12 hours. Each completion and ListParts loaded the intents of all buckets to [find those of its parts](gateway-listed-part.md).

**Fix.** They hold one page at a time, and start the next at the next part's blob ID. The same case now peaks at 58 MiB. One read per part was rejected, because it would turn the usual single call into as many as 10,000.

By reading, ListMultipartUploads still holds all unfinished uploads of its bucket, because it sorts them by key. That was not measured.

**Cost.** None while the intents fit one page.

**Test.** `TestListPartsSkipsTheIntentsOfOtherUploads`.
