// Package raft is the consensus of one range: elections with pre-votes, log replication, joint
// configurations, leadership transfer and ReadIndex rounds.
//
// A store has thousands of ranges, so most entries hold a single write and the fixed cost of an entry
// decides its throughput. A [Node] therefore allocates nothing in the steady state. It has no clock,
// goroutine or random source: each method takes one event and reports its effects to a [Host].
//
// # Durability
//
// A node changes its [Log] in memory at once, and the host writes the changes in order. Whatever
// promises that something is durable passes through Host.SendAfterSync: acknowledgements, votes,
// the node's own vote, and also requests for votes. A candidate that won, lost power and won the
// same term again would put two entries at one position.
//
// # Commit
//
// A leader commits the highest index of its own term that a quorum has synced and that does not
// exceed the commit limit. The host raises the limit as witnesses acknowledge entries, so committed
// implies witnessed.
//
// # Protection
//
// A host may mark an acknowledgement as unprotected: a rollback of its disk could take it back unnoticed. Such
// acknowledgements count only if every voter has the entry, so that a quorum still has it after one rollback.
// That is the usual case, and costs nothing. When a voter is late, the leader asks for protected
// acknowledgements, of which a quorum is enough. A vote is the same, except that its host
// always follows an unprotected one with a protected one.
//
// # Configurations
//
// A configuration takes effect when the host has applied its entry and calls Node.SetMembers. Two
// consecutive configurations always have intersecting quorums, and the host must ensure that no
// candidate is further behind than that:
//
//   - It proposes a change only after it has applied the previous one and an entry of its term. So
//     the append that carries a change also commits the previous one.
//   - It does not campaign while a change is committed and not applied.
//
// # Flow control
//
// A leader sends entries only to a follower whose log it has matched. It finds the match with
// appends that have no entries, so repeating one costs a slow link nothing.
package raft
