// Package store hosts range replicas: one Raft group per range, one log and one state machine
// database per store.
//
// # Threads
//
// All protocol state belongs to one event loop, so nothing here takes a lock. Whatever touches the
// disk runs on a worker and reports back to the loop: log writes, applying entries, reads and
// snapshots. At most one worker at a time changes the state of a given replica.
//
// # A write
//
//	proposer     queues it, looks up its request ID and proposes one entry per range and round
//	raft.Node    appends the entry, and passes it through raftHost to the log and the peers
//	leadership   announces it, and limits the commit to the witnessed prefix
//	applier      applies committed entries, after which the proposer replies
//
// # A read
//
// The reader waits until the replica has reached the request's position, or has passed a ReadIndex
// round, and then reads on a worker. Any replica can answer.
//
// # Life of a replica
//
// A replica is created with its state, by a bootstrap, a split or a snapshot. There are no
// uninitialized replicas: a store answers a message for an unknown one with a notice, and the
// sender offers a snapshot. So no vote exists before the state does, and a split has nothing to
// overwrite. A destroyed replica leaves a tombstone, so its ID never votes again.
//
// Each key belongs to at most one local replica. A replica that is being destroyed, merged or
// replaced is stopped first, and keeps its keys until the worker has finished.
package store
