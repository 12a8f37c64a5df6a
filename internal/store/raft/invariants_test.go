package raft

import (
	"bytes"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// groupHistory has what the invariants of a testGroup compare each event with.
type groupHistory struct {
	// committed is the log that all replicas must agree on, from InitialPosition. commitTerms has the
	// term in which each of its entries was first committed.
	committed   []Entry
	commitTerms []uint64
	// savedEntries has every entry that a replica has saved.
	savedEntries map[routing.Position]savedEntry
	// leaderIDs and commitLimits are indexed by term.
	leaderIDs    map[uint64]uint32
	commitLimits map[uint64]uint64
}

type savedEntry struct {
	previous routing.Position
	data     []byte
}

func newGroupHistory() groupHistory {
	return groupHistory{
		committed: []Entry{{}, {Position: routing.InitialPosition}}, commitTerms: []uint64{0, 1},
		savedEntries: map[routing.Position]savedEntry{}, leaderIDs: map[uint64]uint32{}, commitLimits: map[uint64]uint64{},
	}
}

// check verifies the invariants that an event of r can break.
func (r *testReplica) check() {
	g := r.group
	for _, entry := range r.log.GetEntries(r.log.base.Index(), r.log.Commit) {
		if entry.Position.Index() == uint64(len(g.committed)) {
			r.checkNewCommit(entry)
			g.committed, g.commitTerms = append(g.committed, entry), append(g.commitTerms, r.log.Term)
		}
		if expected := g.committed[entry.Position.Index()]; expected.Position != entry.Position || !bytes.Equal(expected.Data, entry.Data) {
			g.t.Fatalf("replica %d has committed %v, and another %v", r.id, entry, expected)
		}
	}
	if index := r.log.GetApplicableIndex(); !r.hasSynced(g.committed[index]) {
		g.t.Fatalf("replica %d may apply entry %s, which its disk lacks", r.id, g.committed[index].Position)
	}
	if r.IsLeader() {
		r.checkLeader()
	}
}

// checkNewCommit verifies an entry that r is the first to commit.
func (r *testReplica) checkNewCommit(entry Entry) {
	g := r.group
	if limit := g.commitLimits[r.log.Term]; entry.Position.Index() > limit {
		g.t.Fatalf("replica %d has committed entry %s above the limit %d of term %d", r.id, entry.Position, limit, r.log.Term)
	}
	if !r.members.hasQuorum(func(member *progress) bool { return member.ID != g.ignoredID && g.get(member.ID).hasSynced(entry) }) {
		g.t.Fatalf("replica %d has committed entry %s, which no quorum has synced", r.id, entry.Position)
	}
}

// checkLeader verifies election safety and leader completeness.
func (r *testReplica) checkLeader() {
	g := r.group
	if otherID := g.leaderIDs[r.log.Term]; otherID != 0 && otherID != r.id {
		g.t.Fatalf("replicas %d and %d both lead term %d", r.id, otherID, r.log.Term)
	}
	g.leaderIDs[r.log.Term] = r.id
	for index := r.log.base.Index(); index < uint64(len(g.committed)); index++ {
		if position := g.committed[index].Position; g.commitTerms[index] <= r.log.Term && !r.log.Contains(position) {
			g.t.Fatalf("replica %d leads term %d without entry %s, committed in term %d", r.id, r.log.Term, position, g.commitTerms[index])
		}
	}
}

// checkLogMatching verifies that a position has one content and one predecessor in all logs.
func (r *testReplica) checkLogMatching(entry Entry) {
	actual := savedEntry{r.log.GetPosition(entry.Position.Index() - 1), entry.Data}
	if expected, exists := r.group.savedEntries[entry.Position]; exists && (expected.previous != actual.previous || !bytes.Equal(expected.data, actual.data)) {
		r.group.t.Fatalf("replica %d has %v at %s, and another %v", r.id, actual, entry.Position, expected)
	}
	r.group.savedEntries[entry.Position] = actual
}

// checkUncommittedChanges verifies that a replica which may campaign is at most one configuration behind its log.
func (r *testReplica) checkUncommittedChanges() {
	changeCount := 0
	for _, entry := range r.log.GetEntriesAfter(r.log.Commit) {
		if r.group.configurations[entry.Position] != nil {
			changeCount++
		}
	}
	if changeCount > 1 {
		r.group.t.Fatalf("replica %d has %d changes above its commit index %d", r.id, changeCount, r.log.Commit)
	}
}

// checkDurability verifies that the disk has what m promises, unless it has moved on to a later term.
func (r *testReplica) checkDurability(m Message) {
	disk := &r.synced
	var isDurable bool
	switch {
	case m.IsRejection || disk.Term > m.Term:
		return
	case m.Type == MsgVote:
		isDurable = disk.Vote == m.From
	case m.Type == MsgVoteResponse:
		isDurable = disk.Vote == m.To
	case m.Type == MsgAppendResponse:
		isDurable = disk.GetLastIndex() >= m.Index
	default:
		return
	}
	if !isDurable || disk.Term < m.Term {
		r.group.t.Fatalf("replica %d sends %+v while its disk has %+v and ends at %s", r.id, m, disk.HardState, disk.last)
	}
}
