// Package store hosts range replicas: one Raft group per range, one log and one state machine
// database per store.
//
// # Threads
//
// All protocol state belongs to one event loop, so nothing here takes a lock. Whatever waits for the
// disk runs on a worker and reports back to the loop: log writes, applying entries, scans and
// snapshots. At most one worker at a time changes the state of a given replica.
//
// # Decisions and effects
//
// Package replica decides what a member of a range does. This package passes it events, and
// Store.execute passes each action that it returns to a component. The components batch that work
// across all ranges: one fsync, one frame per peer and one batch of the state machine serve many.
//
// A component, such as the logWriter, owns the state of one concern. A handler, such as the installer of
// snapshots or the requestDispatcher, acts on events by calling the components that its fields name. Store
// connects both in components.go, and keeps only the routing of messages, actions and ticks, and the shutdown.
//
// # A write
//
//	proposer         queues it, looks up its request ID and proposes one entry per range and round
//	replica.Leader   returns the actions that save, send and announce the entry, and later commits it
//	logWriter        syncs it, while the peers and the witnesses acknowledge it
//	applier          applies it, after which the proposer replies
//
// # A read
//
// The store publishes the state of each replica in package readpath, which performs all reads, on any loop
// of the process. The readServer passes it the requests of other processes, after a ReadIndex round if they
// ask for one. Any replica can answer the others.
//
// # Ownership of keys
//
// Each key belongs to at most one local replica. A replica that is being destroyed, merged or
// replaced is stopped first, and keeps its keys until the worker has finished.
package store
