// Package readpath reads a store's replicas from any event loop of its process.
//
// A store has one [Source], in which its loop publishes a [Replica] per range: the applied descriptor,
// the applied position, and whether it may be read. Each loop that reads has a [Reader]. The store's own
// answers other processes, and those of a cache in the same process read without a message.
//
// # Why a result is right
//
// A read loads the published state, then reads the engine, and then checks the state again.
//
//  1. The store publishes a position after the engine has its entries. So the result includes every
//     entry up to the position that the read has loaded. It may include later ones, which are committed.
//  2. Keys leave a store only after their replica has stopped or has applied a split, and the store
//     publishes either before it deletes or replaces a key. So if the second check finds the replica
//     readable under the same witness epoch, all its keys were there throughout the read.
//
// A result says nothing about freshness. The caller compares its position with a barrier, or passes the
// result of a ReadIndex round.
//
// # Threads
//
// A Reader never blocks its loop. It answers lookups from memory at the end of the iteration, submits
// their disk reads asynchronously, and runs scans on workers. A read whose position is not applied yet
// waits until the store's loop publishes it.
package readpath
