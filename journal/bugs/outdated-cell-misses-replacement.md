# A replaced cell of an older release never learned of its replacement

**Found by** an independent model-run test of [an earlier fix](lost-cell-blocks-finalization.md#what-remains).

**How it showed.** A cell was lost with the old binary, replaced, and booted after `upgrade finalize`. It served old objects and acknowledged writes for as long as it ran, although it reached the other cells.

**Cause.** The old binary gives up a handshake when the acceptor's preamble has version 6. The dialer's preamble is the same in all releases, so the acceptor cannot tell whom it refuses.

**Fix.** A store answers with version 4 if the dialer may be a controller, and checks the dialer's version at its messages. An old binary may send only `ListCells`, `CellReport` and pings.
The root takes nothing from such a report, and answers it only for a replaced cell. Commands, new nodes, Raft and the witnesses keep the refusal in the handshake.

- Version 5 then behaves as it does before the finalization: it asks at its boot, and serves nothing.
- Version 4 knows no replacement. Its controller adds the descriptor in the report's response to its routes, whatever keys it has. The root sends one that covers all user keys in the replacement's generation,
  and names stores that refuse version 4. The caches then have no route into their own cell. The route has no term, so the cleaner keeps the replicas, as it does for a recovered range without a leader.

**Wrong guesses.** The fix was first rejected because it would help only version 5, and would replace the one check that keeps old nodes out. The check has only moved, within the transport.
Sending version 4 the new spans would do nothing, because its caches prefer a local route. Answering its `LookupRange` with the real route would make it delete its replicas, which may be newer than the backup.

**Cost.** One comparison for each received message.

**Tests.** `TestReplacedCellOfVersion5ServesNothingAfterTheFinalization`, `TestOutdatedPeerMayOnlyAskAboutItsCell` and `TestOnlyAStoreLetsAControllerOfAnEarlierReleaseFinishItsHandshake`.

## What remains

A cell of version 4 serves before its controller has reported: for 0.6 s after the last store's start, in one run on real processes. It also serves after a later boot at which it cannot reach the root, because the route is soft state.
No answer can prevent that. Its stores, witnesses and caches wait for no message from another cell, so their first requests are served whatever the cluster would say.
`TestKnownBugReplacedCellOfVersion4ServesUntilItReachesTheRoot` requires that the cell stops, that it keeps its data, and that it serves again while the root is paused.
