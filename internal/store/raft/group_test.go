package raft

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/base/routing"
)

// testReplica is a node with a disk, which follows the rules for hosts in the package comment.
type testReplica struct {
	Node
	group *testGroup
	log   Log
	// synced is the log that survives a crash, and waiting the messages that wait for the next sync.
	synced  Log
	waiting []Message
	// appliedIndex is durable at once, like a state that is flushed after each entry.
	appliedIndex uint64
	// snapshotTargets are the transfers in progress.
	snapshotTargets []uint32
}

// testGroup has replicas with the IDs from 1, of which the first three start as voters. It checks
// Raft's safety properties after each event.
type testGroup struct {
	t        testing.TB
	replicas []*testReplica
	network  []Message
	// committed is the log that all replicas must agree on, from InitialPosition.
	committed []Entry
	// configurations has the members that each proposed change sets.
	configurations map[routing.Position][]Member
	leaderIDs      map[uint64]uint32
	ignoredID      uint32
}

func newVoters(ids ...uint32) (members []Member) {
	for _, id := range ids {
		members = append(members, Member{id, true, true})
	}
	return members
}

func newTestGroup(t testing.TB, replicaCount int) *testGroup {
	g := &testGroup{
		t: t, committed: []Entry{{}, {Position: routing.InitialPosition}}, leaderIDs: map[uint64]uint32{},
		configurations: map[routing.Position][]Member{routing.InitialPosition: newVoters(1, 2, 3)},
	}
	for index := range replicaCount {
		r := &testReplica{group: g, appliedIndex: 1, synced: NewLog(HardState{Term: 1, Commit: 1}, routing.InitialPosition, nil)}
		r.id = uint32(index + 1)
		r.restart()
		g.replicas = append(g.replicas, r)
	}
	return g
}

func (g *testGroup) get(id uint32) *testReplica { return g.replicas[id-1] }

// getMembers returns the configuration after the committed entry at index.
func (g *testGroup) getMembers(index uint64) []Member {
	for g.configurations[g.committed[index].Position] == nil {
		index--
	}
	return g.configurations[g.committed[index].Position]
}

func (g *testGroup) deliver(message Message) {
	g.get(message.To).Step(message)
	g.get(message.To).check()
}

// settle syncs and delivers until nothing is left. It drops the messages from and to isolatedIDs.
func (g *testGroup) settle(isolatedIDs ...uint32) {
	g.settleMatching(func(m Message) bool {
		return !slices.Contains(isolatedIDs, m.From) && !slices.Contains(isolatedIDs, m.To)
	})
}

func (g *testGroup) settleMatching(isDelivered func(Message) bool) {
	for len(g.network) > 0 || slices.ContainsFunc(g.replicas, func(r *testReplica) bool { return len(r.waiting) > 0 }) {
		messages := g.network
		g.network = nil
		for _, message := range messages {
			if isDelivered(message) {
				g.deliver(message)
			}
		}
		for _, r := range g.replicas {
			r.sync()
		}
	}
}

// elect makes the replica with id the leader, with a commit limit that holds nothing back.
func (g *testGroup) elect(id uint32, isolatedIDs ...uint32) *testReplica {
	for _, r := range g.replicas {
		r.ForgetLeader()
	}
	leader := g.get(id)
	leader.Campaign()
	g.settle(isolatedIDs...)
	require.True(g.t, leader.IsLeader())
	leader.RaiseCommitLimit(1 << 30)
	leader.check()
	return leader
}

func copyLog(log *Log) Log { return NewLog(log.HardState, log.base, log.entries) }

func (r *testReplica) SaveEntries([]Entry)           {}
func (r *testReplica) SaveHardState(bool)            {}
func (r *testReplica) SendAfterSync(message Message) { r.waiting = append(r.waiting, message) }
func (r *testReplica) SendSnapshot(to uint32)        { r.snapshotTargets = append(r.snapshotTargets, to) }
func (r *testReplica) IsIgnored(id uint32) bool      { return id == r.group.ignoredID }

func (r *testReplica) Send(message Message) bool {
	message.Entries = slices.Clone(message.Entries)
	r.group.network = append(r.group.network, message)
	return true
}

func (r *testReplica) sync() {
	waiting := r.waiting
	r.synced, r.waiting = copyLog(&r.log), nil
	for _, message := range waiting {
		if message.To == r.id {
			r.group.deliver(message)
		} else {
			r.Send(message)
		}
	}
}

func (r *testReplica) restart() {
	r.log, r.waiting, r.snapshotTargets = copyLog(&r.synced), nil, nil
	r.log.Commit = max(r.log.Commit, r.appliedIndex)
	r.Start(r.id, &r.log, r.group.getMembers(r.appliedIndex), r)
}

func (r *testReplica) applyEntries() {
	for r.appliedIndex < r.log.GetApplicableIndex() {
		r.appliedIndex++
		if members := r.group.configurations[r.log.GetPosition(r.appliedIndex)]; members != nil {
			r.SetMembers(members)
			r.check()
		}
	}
}

// hasChangeUpTo reports whether a configuration above the applied index and up to index is in the log.
func (r *testReplica) hasChangeUpTo(index uint64) bool {
	return slices.ContainsFunc(r.log.GetEntries(r.appliedIndex, index), func(entry Entry) bool { return r.group.configurations[entry.Position] != nil })
}

func (r *testReplica) finishSnapshots() {
	for _, id := range r.snapshotTargets {
		target, position := r.group.get(id), r.group.committed[r.appliedIndex].Position
		if position.Index() > target.appliedIndex && !target.log.Contains(position) {
			state := HardState{Term: target.log.Term, Vote: target.log.Vote, Commit: position.Index()}
			if state.Term < position.Term() {
				state.Term, state.Vote = position.Term(), 0
			}
			target.synced, target.appliedIndex = NewLog(state, position, nil), position.Index()
			target.restart()
		}
		r.FinishSnapshot(id, true)
	}
	r.snapshotTargets = nil
}

func (r *testReplica) check() {
	g := r.group
	for _, entry := range r.log.GetEntries(r.log.base.Index(), r.log.Commit) {
		if entry.Position.Index() == uint64(len(g.committed)) {
			g.committed = append(g.committed, entry)
		}
		if expected := g.committed[entry.Position.Index()]; expected.Position != entry.Position || !slices.Equal(expected.Data, entry.Data) {
			g.t.Fatalf("replica %d has committed %v, and another %v", r.id, entry, expected)
		}
	}
	if !r.IsLeader() {
		return
	}
	if otherID := g.leaderIDs[r.log.Term]; otherID != 0 && otherID != r.id {
		g.t.Fatalf("replicas %d and %d both lead term %d", r.id, otherID, r.log.Term)
	}
	g.leaderIDs[r.log.Term] = r.id
}
