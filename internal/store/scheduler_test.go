package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/internal/witness"
)

// With several voters every quorum has a clamped follower, so only a single voter shows this rule.
func TestOwnAcknowledgementStaysBehindTheGate(t *testing.T) {
	const baseIndex, term = 1, 1
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(baseIndex)), Term: new(uint64(term)), ConfState: &raftpb.ConfState{Voters: []uint64{1}},
	}}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: storage, ElectionTick: leaderQuorumTicks, HeartbeatTick: leaderHeartbeatTicks,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, Logger: raftLogger,
	})
	require.NoError(t, err)
	require.NoError(t, node.Campaign())
	node.Advance(node.Ready()) // counts its own vote, and appends the empty entry of the term
	require.Equal(t, raft.StateLeader, node.BasicStatus().RaftState)

	s := &Store{loop: simloop.NewWorld(1).StartProcess("store")}
	s.scheduler = newScheduler(s)
	r := &replica{store: s, id: 1, raft: node, state: &wire.RangeState{Range: &wire.Descriptor{}}, leader: &leadership{term: term, gate: witness.NewGate(baseIndex)}}
	acknowledgeEntry := func() (commitIndex uint64) {
		r.step(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: new(uint64(1)), To: new(uint64(1)), Term: new(uint64(term)), Index: new(uint64(baseIndex + 1)),
		})
		return node.BasicStatus().GetCommit()
	}
	require.EqualValues(t, baseIndex, acknowledgeEntry())
	r.leader.gate.Append(baseIndex+1, nil, nil)
	require.EqualValues(t, baseIndex+1, acknowledgeEntry())
}
