# A witness at the address of a dead cache called valid writes invalid

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** A cache died, and a witness started at its address within the 3 s for which other cells still listed it. Their calls got `invalid_argument`, also the retry of a Put that the dead cache had applied. That code promises that nothing has changed, so the S3 gateway removed the bytes of the live object.

**Cause.** Caches have no IDs, so they dial each other as any node. A witness or store answered a message for another role with `INVALID_ARGUMENT`, and the forwarding cache passed that on.

**Fix.** They answer `UNAVAILABLE`, because only the address is wrong. A probe is still refused for good, so `zephyr init` with a wrong address fails at once.

The forwarding cache cannot translate the code itself, because the other cell rightly uses it for a request ID that is reused with another payload.

The first fix left caches out. A model-run test of it started one at the address of the store that had run the controller, and `status` and `split` then failed for good, because their caller kept the address that had answered last.

**Tests.** `TestOtherRoleAtTheAddressOfACacheCallsNoWriteInvalid` and `TestCallerLeavesACacheAtTheAddressOfTheLastController`.

**Cost.** A call that reaches a node of the wrong role is retried, instead of failing at once.
