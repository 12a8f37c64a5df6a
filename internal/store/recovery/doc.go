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
// until all have answered. The answers become its [VoteConstraint]: it grants no vote in the highest term,
// and votes only for a log that reaches the highest position. That is safe even if the disk is old
// and nobody ever notices.
//
// Unless position holders prove the disk, only three kinds of voter need not answer:
//
//   - An absent one, which has been part of no quorum since its range committed its absence.
//   - A lost one, whose address now has another data directory, or which an operator has removed.
//   - A silent one, if the witnesses prove that the reachable logs have every committed entry. One that
//     answers but has a hung disk counts as silent where its answer would block the range.
//
// Otherwise the replica waits. No length of silence proves anything. A replica of a user range also
// waits until it is known that no recovery by an operator has superseded it; see supersession.go.
//
// # Position holders
//
// In a cell of six machines, a protector replicates the store's durable position to five stores on other
// machines. A vote or acknowledgement is protected once three of them have synced a position that includes it, and
// package raft counts the others only if every voter has sent one. A disk that has reached the positions of three
// holders has therefore forgotten nothing that a majority depends on. Its replicas skip any silent voter, provided
// that a quorum answers: the replica may have won a term by unprotected votes, and must not win it again.
//
//   - The store sends no position to any node before it has heard from three holders. Positions are passed on,
//     and a new one would replace the proof of a rollback.
//   - The set of holders is a record of the log, so an old disk asks an old set. A new set therefore protects
//     nothing until the previous one has a position that includes the change.
//   - A holder that is wiped, removed or retired may return with its disk. So it counts towards protection only if all
//     others answer, and never towards a proof. A store that boots without a proof gives up its holders before it sends a position.
//   - A constraint lasts for one boot. So a store takes its first holders only when its logs cover their constraints, and
//     the controller has seen that it lacks no replica.
//
// The other rules stay in force beside these, because a disk may be from before its first holders.
//
// # The witnesses' proof
//
// An entry commits only after witnesses have acknowledged its position, or after every voter has it, so
// that no minority of disks can lose it. It takes two of a range's three witnesses, but only one in a
// system range or after revocations. So the proof takes three witnesses that know of no entry beyond
// the reachable logs. In a user range the controller must have renewed the lease of one since the boot,
// because an entry needs no witness once all are revoked. Two are enough if it has renewed both. Four details make their word complete:
//
//   - A witness that restarts forgets its positions. It counts again once the range's leader has sent
//     it a baseline: the end of the log, confirmed by a ReadIndex round.
//   - An entry of an earlier term is announced with the leader's term, because a log can be above the
//     entry and still lack it.
//   - The silent voter may still lead, with a forgotten acknowledgement of an entry that the witnesses
//     have yet to hear of. So a witness starts a new session before it answers, and a leader that sees
//     a new session makes its followers acknowledge again.
//   - Nobody knows of terms in which the silent voter was elected and committed nothing. The replica
//     leaves out [SkippedTermCount] terms. A vote beyond those cannot be forgotten; see vote.go.
//
// Positions on a witness's disk would prove nothing: that may be the very disk that lost its last
// writes. See journal/bugs/skip-without-proof.md.
//
// # Types
//
// A replica asks its [VoteConstraint] what it may do, and knows none of these rules. evaluate computes that as a pure
// function. A store has one [Manager], which gathers the answers for all its replicas, and exchanges its durable
// positions with the witnesses and the position holders.
package recovery
