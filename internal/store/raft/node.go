package raft

import (
	"fmt"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// Host carries out the effects of a [Node]. No method may call one that changes the node.
type Host interface {
	// SaveEntries records entries, which replace those at their indexes and above.
	SaveEntries(entries []Entry)
	// SaveHardState records the log's HardState. Unless mustSync is set, only the commit index has changed.
	// The changes of one call to the node must become durable atomically.
	SaveHardState(mustSync bool)
	// Send sends message, or reports that it cannot now.
	Send(message Message) (isSent bool)
	// SendAfterSync sends message once the saved entries, term and vote are durable. It passes a message
	// that is addressed to the node itself to Step.
	SendAfterSync(message Message)
	// SendSnapshot starts a transfer of the applied state, which ends with FinishSnapshot.
	SendSnapshot(to uint32)
	// IsIgnored reports whether a member's votes and acknowledgements must not count now.
	IsIgnored(id uint32) bool
}

type role uint8

const (
	roleFollower role = iota
	rolePreCandidate
	roleCandidate
	roleLeader
)

// Node is one replica's part in the consensus of its range. It starts as a follower, and campaigns
// only when it is told to. It must not be copied after Start.
type Node struct {
	host Host
	log  *Log
	id   uint32
	role role
	// leaderID is 0 if the node knows of no leader. While it knows one, it grants no vote except for a transfer.
	leaderID uint32
	leaderState
	members memberSet
	// memberStorage backs members in the usual case, which saves a CPU cache miss per event.
	memberStorage [3]progress
}

// Start initializes the node with id, which continues log.
func (n *Node) Start(id uint32, log *Log, members []Member, host Host) {
	*n = Node{host: host, log: log, id: id}
	n.SetMembers(members)
}

// IsLeader reports whether the node leads the log's term.
func (n *Node) IsLeader() bool { return n.role == roleLeader }

// GetLeaderID returns the leader of the log's term, or 0 if it is unknown.
func (n *Node) GetLeaderID() uint32 { return n.leaderID }

// ForgetLeader lets a follower grant votes again.
func (n *Node) ForgetLeader() {
	if n.role == roleFollower {
		n.leaderID = 0
	}
}

// AdoptTerm makes the node a follower in term, if that is later than its own.
func (n *Node) AdoptTerm(term uint64) {
	if term > n.log.Term {
		n.log.Term, n.log.Vote = term, 0
		n.host.SaveHardState(true)
		n.setRole(roleFollower)
	}
}

// SetMembers switches to the configuration of an applied entry.
func (n *Node) SetMembers(members []Member) {
	previous := slices.Clone(n.members)
	n.members = n.memberStorage[:0]
	for _, member := range members {
		added := progress{sentIndex: n.log.GetLastIndex(), isActive: true}
		if known := previous.find(member.ID); known != nil {
			added = *known
		}
		added.Member = member
		n.members = append(n.members, added)
	}
	if n.role != roleLeader {
		return
	}
	if !n.isVoter(n.id) {
		n.setRole(roleFollower)
		return
	}
	if !n.isVoter(n.successorID) {
		n.successorID = 0
	}
	n.AdvanceCommit()
	for follower := range n.listFollowers {
		if previous.find(follower.ID) == nil {
			n.sendEmptyAppend(follower)
		}
	}
}

// Step handles a message that is addressed to the node.
func (n *Node) Step(m Message) {
	switch m.Type {
	case MsgSynced:
		n.handleSynced(m)
	case MsgAppend, MsgHeartbeat, MsgTimeoutNow:
		n.handleLeaderMessage(m)
	case MsgPreVote, MsgVote:
		n.handleVoteRequest(m)
	default:
		if sender := n.members.find(m.From); sender != nil {
			n.handleResponse(sender, m)
		}
	}
}

func (n *Node) handleResponse(sender *progress, m Message) {
	if m.Type == MsgPreVoteResponse && !m.IsRejection {
		if n.role == rolePreCandidate && m.Term == n.log.Term+1 {
			n.countVote(sender, m)
		}
		return
	}
	switch n.AdoptTerm(m.Term); {
	case m.Term < n.log.Term:
	case m.Type == MsgVoteResponse && n.role == roleCandidate && !m.IsRejection:
		n.countVote(sender, m)
	case m.Type == MsgAppendResponse && n.role == roleLeader:
		n.handleAppendResponse(sender, m)
	case m.Type == MsgHeartbeatResponse && n.role == roleLeader:
		n.handleHeartbeatResponse(sender, m)
	}
}

func (n *Node) handleSynced(m Message) {
	if m.Term != n.log.overwriteCount {
		return
	}
	n.log.syncedIndex = max(n.log.syncedIndex, m.Index)
	if n.role == roleLeader {
		self := n.members.find(n.id)
		self.matchIndex = n.log.syncedIndex
		n.recordProtection(self, m)
		n.AdvanceCommit()
	}
}

func (n *Node) handleLeaderMessage(m Message) {
	if m.Term < n.log.Term {
		n.respondAfterSync(m, Message{Type: MsgAppendResponse, Term: n.log.Term}) // deposes the sender
		return
	}
	n.AdoptTerm(m.Term)
	switch n.role {
	case roleLeader:
		panic(fmt.Sprintf("replicas %d and %d both lead term %d", n.id, m.From, m.Term))
	case rolePreCandidate, roleCandidate:
		n.setRole(roleFollower)
	}
	n.leaderID = m.From
	switch m.Type {
	case MsgAppend:
		n.handleAppend(m)
	case MsgHeartbeat:
		n.commitTo(m.Commit)
		if !m.IsQuiescing {
			n.host.Send(Message{Type: MsgHeartbeatResponse, From: n.id, To: m.From, Term: m.Term, ReadRound: m.ReadRound})
		}
	default:
		n.startElection(true)
	}
}

func (n *Node) handleAppend(m Message) {
	response := Message{Type: MsgAppendResponse, Term: m.Term, Index: m.Position.Index(), ReadRound: m.ReadRound, NeedsProtection: m.NeedsProtection}
	switch {
	case m.Position.Index() < n.log.base.Index():
		response.Index = n.log.Commit
	case n.log.Contains(m.Position):
		response.Index += uint64(len(m.Entries))
		entries := m.Entries
		for len(entries) > 0 && n.log.Contains(entries[0].Position) {
			entries = entries[1:]
		}
		n.appendEntries(entries)
		n.commitTo(min(m.Commit, response.Index))
		if m.IsCommitNotice {
			return
		}
		response.Index = max(response.Index, n.log.Commit)
	default:
		response.IsRejection = true
		response.Position = n.log.GetPosition(max(n.log.findPossibleMatch(m.Position), n.log.base.Index()))
	}
	n.respondAfterSync(m, response)
}

func (n *Node) appendEntries(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	if first := entries[0].Position; first.Index() <= n.log.Commit {
		panic(fmt.Sprintf("replica %d would replace a committed entry with %s: the commit index is %d", n.id, first, n.log.Commit))
	}
	n.log.append(entries)
	n.saveEntriesAfter(entries[0].Position.Index() - 1)
}

func (n *Node) saveEntriesAfter(index uint64) {
	n.host.SaveEntries(n.log.GetEntriesAfter(index))
	n.awaitOwnSync()
}

func (n *Node) awaitOwnSync() {
	n.host.SendAfterSync(Message{
		Type: MsgSynced, From: n.id, To: n.id, Term: n.log.overwriteCount, Index: n.log.GetLastIndex(),
		NeedsProtection: n.needsProtection && n.members.find(n.id).hasSentUnprotected,
	})
}

// LearnCommit takes the index of an entry that the host knows to be committed. Any role may call it.
func (n *Node) LearnCommit(index uint64) { n.commitTo(index) }

func (n *Node) commitTo(index uint64) {
	if index > n.log.GetLastIndex() {
		panic(fmt.Sprintf("replica %d cannot commit index %d: its log ends at %s", n.id, index, n.log.last))
	}
	if index > n.log.Commit {
		n.log.Commit = index
		n.host.SaveHardState(false)
	}
}

func (n *Node) respondAfterSync(request, response Message) {
	response.From, response.To = n.id, request.From
	n.host.SendAfterSync(response)
}

// setRole forgets the leader, the votes and the progress of all members.
func (n *Node) setRole(role role) {
	n.role, n.leaderID, n.leaderState = role, 0, leaderState{}
	for index := range n.members {
		n.members[index] = progress{Member: n.members[index].Member}
	}
}

func (n *Node) isVoter(id uint32) bool {
	member := n.members.find(id)
	return member != nil && member.isVoter()
}

// listFollowers yields the members other than the node itself.
func (n *Node) listFollowers(yield func(*progress) bool) {
	for index := range n.members {
		if member := &n.members[index]; member.ID != n.id && !yield(member) {
			return
		}
	}
}

func (n *Node) getNextPosition() routing.Position {
	return routing.NewPosition(n.log.Term, n.log.GetLastIndex()+1)
}
