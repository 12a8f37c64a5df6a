# An upload could not be aborted at a store's disk reserve

**Found by** an independent model-run test of the gateway, in 2 of 400 uploads that were completed while a disk filled.

**Symptom.** If a completion had failed after its claim, the abort of that upload and ListMultipartUploads of its whole bucket got `SlowDown` until space returned.

**Cause.** Every call on such an upload canceled the claim, and then released it with a put, which a full store refuses.

**Fix.** These two calls go on if the release is refused. The claim's write can never be applied by then, so a delete at the claimed version equals a release followed by a delete.

Ignoring the refusal in every call would be wrong. The collector would free the blob of a claim that is still stored, and a later call could take the missing blob as proof that the completion had succeeded.

ListParts and DeleteBucket still get `SlowDown`, and the README says so. Their puts order them against concurrent completions and PUTs. Objects can be deleted and uploads aborted without them.

**Cost.** None: the calls are the same unless the put is refused.

**Tests.** `TestClaimedUploadIsListedAndAbortedWhilePutsAreRefused` and `TestAbortWithoutPutsIsLinearizableWithACompletion`. On separate processes, with a gateway killed at its claim and a full disk, both calls got `SlowDown` on 3fe7b7f and succeed now.
