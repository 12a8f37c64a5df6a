# An adopted snapshot ended an upload without its object

**Found by** an independent model-run test of the clients and the gateway.

**Symptom.** A gateway was killed between the claim of a completion and the object's write, and its directory was lost. After `--adopt` of a snapshot with all parts, the upload got `NoSuchUpload` and its key `NoSuchKey`.

**Cause.** For a claim older than 30 s, a missing blob counts as proof that the object was written, replaced and collected. [The generation](gateway-stale-copy.md) keeps an outdated directory from giving that proof, but an adoption makes such a directory current.

**Fix.** Before it replaces the generation, the adoption marks each claim whose blob is missing and is named by neither the key nor the garbage queue. For a marked claim only those two count.

**Rejected.** Releasing the claims during the adoption would make it wait for up to 2 minutes, until no store can apply their writes.

**Cost.** An adoption also lists the uploads, and a claim has one more optional field, which earlier gateways ignore. If a crashed completion was applied, and its object was replaced and collected before the adoption without any call on the upload, the upload is open again.

**Test.** `TestAdoptedCopyKeepsTheUploadOfAnUnappliedCompletion`.
