// Package replica decides what one member of a range does: when it campaigns, what it sends, what it
// may commit, and how its range splits, merges and moves.
//
// A [Replica] is a state machine around a raft.Node. It performs no I/O and has no callbacks. Each method
// that takes an event returns [Actions], which the store executes in order. What an event needs to
// know about the rest of the store, it reads from the [Environment]. The scripts in testdata show
// whole exchanges.
//
// # A write
//
//	event                        actions
//	Leader.Propose               SaveEntries, AwaitSync, Send to each follower, Announce
//	Replica.HandleSynced         }
//	Replica.Receive              } Apply, once a quorum has synced the entry and it is witnessed
//	Leader.HandleWitnessed       }
//	Replica.HandleWritesApplied  none: the store answers the writes
//
// # Lifecycle
//
//	Recovering --SetVoteConstraint--> Awake <--> Quiescent
//	     |                     |            |
//	     +-------------------> Stopped <----+
//
// A replica is created with its applied state, by a bootstrap, a split or a snapshot. There are no
// uninitialized replicas: a store answers a message for an unknown one with a notice, and the sender
// offers a snapshot. So no vote exists before the state does, and a split has nothing to overwrite. A
// destroyed replica leaves a tombstone, so its ID never votes again.
package replica
