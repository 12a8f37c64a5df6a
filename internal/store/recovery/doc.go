// Package recovery decides when a replica that may have forgotten its votes and acknowledgements
// can take part in its range again.
//
// # The problem
//
// A store cannot tell from its disk whether that disk is current: it may have been restored from an
// image, or have lost writes that it reported as synced. Raft's proof assumes that it has not. Durable
// positions expose most rollbacks, but only to a node that holds a late enough durable position and is
// reachable. Asking a majority is not enough either, because the one voter that knows better may be
// paused.
//
// # The rule
//
// Whatever a replica once promised, it promised as part of a quorum, so some other voter has a term
// and a log at least as new. The replica therefore asks every other voter, and does nothing else
// until all have answered. The answers become its [Fence]: it grants no vote in the highest term,
// and votes only for a log that reaches the highest position. That is safe even if the disk is old
// and nobody ever notices.
//
// Three kinds of voter need not answer:
//
//   - An absent one, which has been part of no quorum since its range committed its absence.
//   - A lost one, whose address now has another data directory, or which an operator has removed.
//   - One that stays silent for the dead timeout, unless the witnesses know of more than the
//     reachable logs hold. Only this case rests on an assumption: see docs/guarantees.md.
//
// evaluate is the rule as a pure function. A [Collector] gathers the answers for all replicas of a
// store, and exchanges the store's durable positions with the witnesses.
package recovery
