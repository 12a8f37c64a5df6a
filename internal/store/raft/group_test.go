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
	testDisk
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
	groupHistory
	// configurations has the members that each proposed change sets.
	configurations map[routing.Position][]Member
	ignoredID      uint32
	// congestedID is the replica to which Send fails.
	congestedID uint32
}

func newVoters(ids ...uint32) (members []Member) {
	for _, id := range ids {
		members = append(members, Member{id, true, true})
	}
	return members
}

func newTestGroup(t testing.TB, replicaCount int) *testGroup {
	g := &testGroup{
		t: t, groupHistory: newGroupHistory(),
		configurations: map[routing.Position][]Member{routing.InitialPosition: newVoters(1, 2, 3)},
	}
	for index := range replicaCount {
		r := &testReplica{group: g, appliedIndex: 1}
		r.id, r.synced = uint32(index+1), NewLog(HardState{Term: 1, Commit: 1}, routing.InitialPosition, nil)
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

func (r *testReplica) SaveEntries(entries []Entry) {
	for _, entry := range entries {
		r.checkLogMatching(entry)
	}
	r.writes = append(r.writes, diskWrite{entries: slices.Clone(entries), mustSync: true})
}

func (r *testReplica) SaveHardState(mustSync bool) {
	r.writes = append(r.writes, diskWrite{state: r.log.HardState, mustSync: mustSync})
}

func (r *testReplica) RaiseCommitLimit(index uint64) {
	r.group.commitLimits[r.log.Term] = max(r.group.commitLimits[r.log.Term], index)
	r.Node.RaiseCommitLimit(index)
}

func (r *testReplica) SendAfterSync(message Message) { r.waiting = append(r.waiting, message) }
func (r *testReplica) SendSnapshot(to uint32)        { r.snapshotTargets = append(r.snapshotTargets, to) }
func (r *testReplica) IsIgnored(id uint32) bool      { return id == r.group.ignoredID }

func (r *testReplica) Send(message Message) bool {
	if r.checkDurability(message); message.To == r.group.congestedID {
		return false
	}
	message.Entries = slices.Clone(message.Entries)
	r.group.network = append(r.group.network, message)
	return true
}

func (r *testReplica) sync() {
	r.startSync()
	r.releaseMessages()
}

// releaseMessages finishes the sync in flight.
func (r *testReplica) releaseMessages() {
	for _, message := range r.finishSync() {
		if message.To == r.id {
			r.group.deliver(message)
		} else {
			r.Send(message)
		}
	}
}

func (r *testReplica) restart() {
	r.log, r.testDisk, r.snapshotTargets = copyLog(&r.synced), testDisk{synced: r.synced}, nil
	r.log.Commit = max(r.log.Commit, r.appliedIndex)
	r.checkUncommittedChanges()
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
		r.group.get(id).installSnapshot(r.group.committed[r.appliedIndex].Position)
		r.FinishSnapshot(id, true)
	}
	r.snapshotTargets = nil
}

// installSnapshot has no effect if the replica has position. As in a store, a snapshot carries no leader's term.
func (r *testReplica) installSnapshot(position routing.Position) {
	if position.Index() <= r.appliedIndex || r.log.Contains(position) {
		return
	}
	state := HardState{Term: r.log.Term, Vote: r.log.Vote, Commit: position.Index()}
	if state.Term < position.Term() {
		state.Term, state.Vote = position.Term(), 0
	}
	r.synced, r.appliedIndex = NewLog(state, position, nil), position.Index()
	r.restart()
}
