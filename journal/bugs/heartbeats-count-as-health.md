# A node that sent heartbeats counted as working

## How it showed

Independent model-run tests of liveness, storage, recovery and the operator's procedures found five cases. A leader whose large packets were lost kept its ranges. A store with a hung disk was never replaced. A store that nobody could dial attracted every repair. Witnesses that nobody could dial rejoined without end. And the balancer kept giving leaderships to a store that reached no witness quorum.

## Cause

A heartbeat shows only that a node can dial and send small messages.

## Fix

- The controller pings each store and witness every 5 s. A new node is suspect until it has answered. Failed pings and a stalled disk count like silence of the same length.
- A leader whose next entry has reached no quorum for 10 s, although the followers are live and could form one, asks one of them to take over. Its store then accepts no leadership for 5 minutes.
- A planned transfer requires that the successor reaches a witness quorum.

## Wrong guesses

Neither an orderly transfer nor the one for a blocked gate can work here: both need a successor that has the leader's whole log.

## Cost

One ping per node and 5 s. Behind a link that loses large packets, each range of that leader still stalls once for 10 s.

## Tests

`TestLeaderWhoseEntriesDoNotArriveResigns`, `TestStoreWithAStalledDiskIsReplaced`, `TestStoreThatCannotBeDialedReceivesNoRepair`, `TestWitnessThatHasAnsweredNoPingIsNotLive` and `TestStoreWithoutAWitnessQuorumReceivesNoLeadership`.
