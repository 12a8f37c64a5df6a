package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/keys"
	"github.com/zephyrline/zephyr/internal/simloop"
	"github.com/zephyrline/zephyr/internal/witness"
)

const scriptKey = "key"

// script is a cluster with a reader and a writer on different caches, for races that random faults
// rarely produce. The history is checked when the test ends.
type script struct {
	*Cluster
	t              *testing.T
	reader, writer *Client
}

func newScript(t *testing.T, options Options) *script {
	options.Log = getLogOptions()
	c := NewCluster(1, options)
	t.Cleanup(func() {
		c.Close()
		require.NoError(t, errors.Join(c.History.Check(), c.Err()))
	})
	require.NoError(t, c.Bootstrap())
	c.RunFor(time.Second)
	caches := c.GetNodes(1, RoleCache)
	return &script{Cluster: c, t: t, reader: c.NewPinnedClient(caches[0]), writer: c.NewPinnedClient(caches[1])}
}

func (s *script) getRoute() *wire.Route { return s.Ranges.Find(keys.Encode(Bucket, scriptKey)) }

func (s *script) getLeader() *Node { return s.FindNode(s.getRoute().LeaderStoreId) }

func (s *script) getFollowers() (followers []*Node) {
	for _, replica := range s.getRoute().Range.Replicas {
		if node := s.FindNode(replica.Store.Id); node != s.getLeader() {
			followers = append(followers, node)
		}
	}
	return followers
}

func (s *script) putValue(client *Client) {
	require.NoError(s.t, client.PutAndWait(scriptKey))
}

// readFor keeps the reader busy for duration. The reads may fail, but must not be stale.
func (s *script) readFor(duration time.Duration) {
	for deadline := s.Now() + duration; s.Now() < deadline; s.RunFor(10 * time.Millisecond) {
		s.reader.Get(scriptKey, func(Value, *wire.Error) {})
	}
}

// holdInitResponses holds every later InitResponse, and returns where it collects them.
func (s *script) holdInitResponses() *[]*simloop.Packet {
	var held []*simloop.Packet
	s.Filter = func(packet *simloop.Packet) bool {
		if packet.Message.GetInitResponse() != nil {
			held = append(held, packet)
			return false
		}
		return true
	}
	return &held
}

func TestScriptDeposedLeaderCannotInitializeWitnesses(t *testing.T) {
	s := newScript(t, Options{})
	s.putValue(s.reader)
	deposed := s.getLeader()
	deposed.Process.Pause()
	// The deposed leader learns neither of its successor nor of the second write.
	for _, node := range append(s.getFollowers(), s.GetNodes(1, RoleCache)[1]) {
		s.SetPartition(node.Address, deposed.Address, true)
	}
	s.putValue(s.writer)

	for _, node := range s.GetNodes(1, RoleWitness) {
		node.Kill()
		node.Start()
		require.True(t, s.RunUntil(node.IsReady, time.Minute))
	}
	requestCount := 0
	s.Filter = func(packet *simloop.Packet) bool {
		if packet.Message.GetInitRequest() != nil && packet.To == deposed.Address {
			requestCount++
		}
		return packet.Message.GetInitRequest() == nil || packet.To == deposed.Address
	}
	deposed.Process.Resume()
	s.readFor(time.Second)
	require.Positive(t, requestCount)
	require.NoError(t, s.reader.GetAndWait(scriptKey))
}

func TestScriptInitResponseOfForgottenTagIsIgnored(t *testing.T) {
	s := newScript(t, Options{Witness: witness.Config{TagIdleTimeout: 100 * time.Millisecond}})
	s.putValue(s.reader)
	held := s.holdInitResponses()
	s.readFor(300 * time.Millisecond)
	s.RunFor(time.Second)
	outdated := *held
	require.NotEmpty(t, outdated)
	s.putValue(s.writer)
	s.RunFor(3 * time.Second)

	// Without stores the reader's cache keeps the first value, while its checks recreate the tag.
	for _, store := range s.GetNodes(1, RoleStore) {
		s.SetPartition(store.Address, s.GetNodes(1, RoleCache)[0].Address, true)
	}
	s.readFor(100 * time.Millisecond)
	for _, packet := range outdated {
		packet.Deliver()
	}
	s.readFor(100 * time.Millisecond)
	s.Heal()
	require.NoError(t, s.reader.GetAndWait(scriptKey))
}

func TestScriptCandidateSyncsBeforeRequestingVotes(t *testing.T) {
	s := newScript(t, Options{})
	s.putValue(s.writer)
	counts := map[raftpb.MessageType]int{}
	s.Filter = func(packet *simloop.Packet) bool {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			counts[raftpb.MessageType(message.Type)]++
		}
		return true
	}
	s.RunFor(time.Second)
	followers := s.getFollowers()
	for _, follower := range followers {
		follower.Process.SetWorkStalled(true)
	}
	s.getLeader().Kill()
	s.RunFor(500 * time.Millisecond)
	require.Positive(t, counts[raftpb.MsgPreVoteResp])
	require.Zero(t, counts[raftpb.MsgVote])

	for _, follower := range followers {
		follower.Process.SetWorkStalled(false)
	}
	s.putValue(s.writer)
}

func TestScriptReplicaWithOutdatedDescriptorVotes(t *testing.T) {
	s := newScript(t, Options{StoreCount: 4})
	s.putValue(s.writer)
	leader, followers := s.getLeader(), s.getFollowers()
	lagging, replaced := followers[0], followers[1]
	placement := &wire.Reconfigure{}
	for _, store := range s.GetNodes(1, RoleStore) {
		if store != replaced {
			placement.Stores = append(placement.Stores, store.GetMember())
		}
	}
	lagging.CutPower()
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(s.getRoute(), placement, done) }).GetError())
	s.putValue(s.writer)
	s.RunFor(100 * time.Millisecond)

	// Two of the three current voters remain, and one of them has never heard of the other.
	leader.CutPower()
	replaced.CutPower()
	lagging.Start()
	route, hasNewLeader := s.getRoute(), false
	s.Filter = func(packet *simloop.Packet) bool {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			isAppend := raftpb.MessageType(message.Type) == raftpb.MsgApp
			hasNewLeader = hasNewLeader || isAppend && message.RangeId == route.Range.RangeId && message.Term > route.Term
		}
		return true
	}
	require.True(t, s.RunUntil(func() bool { return hasNewLeader }, time.Minute))
}

func TestScriptConfirmedFreezeSurvivesPowerLoss(t *testing.T) {
	s := newScript(t, Options{})
	s.putValue(s.writer)
	splitKeys := [][]byte{keys.Encode(Bucket, scriptKey+"+")}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Split(s.getRoute(), splitKeys, done) }).GetError())
	s.RunFor(3 * time.Second)

	// The operator commits the merge itself, so that no lazy write of the commit index intervenes.
	follower, left := s.getFollowers()[0], s.getRoute()
	frozen := s.Call(func(done func(*wire.Message)) { s.Operator.Freeze(left.Range, s.Ranges.Find(splitKeys[0]), done) }).GetRoute()
	s.Filter = func(packet *simloop.Packet) bool {
		if packet.From == follower.Address && packet.Message.GetRangeState().GetRange().GetFrozenFor() != nil {
			s.After(0, follower.CutPower)
		}
		return true
	}
	merged := s.Call(func(done func(*wire.Message)) { s.Operator.CommitMerge(left, frozen.GetRange(), done) }).GetRoute()
	require.Equal(t, frozen.GetRange().GetEndKey(), merged.GetRange().GetEndKey())
	require.False(t, follower.IsRunning())
	follower.Start()
	require.NoError(t, s.WaitUntilConsistent())
}
