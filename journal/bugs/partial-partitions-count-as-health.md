# Partial partitions and a full disk stopped writes while `status` was healthy

Independent model-run tests of the operator's tools and of resources found the first four. The last is from [the entry on revocations](../witness-revocation.md). The common cause is that the controller judged a node only by its own connection to it.

| How it showed | Fix | Test |
| --- | --- | --- |
| A store that no cache could reach kept its leaderships. | Caches report the stores whose connections fail. One that most of them name for 5 s leads no range, and is shown as suspect. | `TestStoreThatNoCacheReachesLosesItsLeaderships` |
| Caches kept forwarding to one that could not reach two stores. | A cache that names a store which most others reach is unlisted, unless there is no other. | `TestCacheThatCannotReachTwoStoresReceivesNoForwardedRequest` |
| A cache without any store of its cell stayed ready, because those of another cell redirected it. | Only its own cell's answers count. | `TestCacheThatReachesOnlyTheStoresOfAnotherCellIsNotReady` |
| A store that another program had filled to its reserve stopped the puts of its ranges, beside a spare store. | After 5 s its replicas move to stores with space. A store receives replicas only above 1.25 times its reserve. | `TestReplicasLeaveAStoreAtItsDiskReserveAndDoNotReturn` |
| With one witness revoked, a second that only the controller reached blocked the range without end. | It is revoked once it has blocked one entry for 5 s, and its address gets no range for two dead timeouts. | `TestWitnessThatOnlyTheControllerReachesIsRevokedBesideALostOne` |

## Wrong guesses

At first the controller added up the reports of a blocking witness. One store's failed link then revoked it, because that store's ranges were blocked one after another. `TestWitnessThatOneStoreCannotReachKeepsItsIDBesideALostOne` shows it.

Trying the next cache after a failed forward does not help, because the first failure uses up the request's time, and the client's retry starts over.

## Cost and limits

One failing link took a cache out of service, until [a later fix](one-link-cuts-cache-off.md). The controller's own store has [a separate entry](caches-cut-off-from-controller.md).
