# A returning store knew no running node

**Found by** an independent model-run test of disasters.

**How it showed.** A machine was off while all others of its cell were drained and replaced. Its store never joined, although the controller still listed it.

**Cause.** Only the store searched, and [every address that it knew](returned-store-finds-no-controller.md) was gone.

**Fix.** Every 5 s the controller sends each silent store the query by which stores make themselves known to each other. A store without a controller queries its callers too. Earlier releases answer that message, so it needs no gate.

A node whose ID has been retired is no member, and still needs a current address in `--join`. No range needs its disk.

**Cost.** One message per silent store and 5 s.

**Tests.** `TestStoreThatKnowsNoRunningNodeIsCalledByTheController`. Its store knows the controller's address and is only kept from using it, so the query of unknown callers was checked on real processes alone.
