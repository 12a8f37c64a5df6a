# `remove` accepted a running store beside one broken link

**Found by** an independent model-run test of disaster recovery.

**How it showed.** The link between the endpoint's machine and the controller's was down. `zephyr remove` for the controller's store exited with 0,
and the endpoint's store recorded the loss. A third store had objected, and was printed as "did not answer".

**Cause.** Only the endpoint's own view decided whether the store ran. An objection of a store or of the controller counted as a timeout.

**Fix.** A store's description lists its live peers, and the command asks every running store before it declares anything. Any later objection fails the
command too, which covers stores of version 5 and a store that returns in between.

A dry run of the declaration was rejected, because a store of version 4 ignores an unknown field and would record the loss.

**Cost.** One more call to each running store.

**Test.** `TestRemoveRefusesAStoreThatOthersHearFrom`.
