package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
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
		require.NoError(t, c.Err())
		if !t.Failed() { // The check of a wrong history with many unanswered writes can take minutes.
			require.NoError(t, c.History.Check())
		}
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
	s.readFor(4 * time.Second) // until it has stepped down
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

func TestScriptAcknowledgementOfEarlierTermDoesNotCommit(t *testing.T) {
	const lostEntryCount = 8
	s := newScript(t, Options{})
	s.putValue(s.reader)
	s.readFor(300 * time.Millisecond)
	route, leader, followers := s.getRoute(), s.getLeader(), s.getFollowers()
	var held []*simloop.Packet
	laterTermCount := 0
	s.Filter = func(packet *simloop.Packet) bool {
		announcements := packet.Message.GetAnnounceRequest().GetAnnouncements()
		switch {
		case len(announcements) == 0:
			return true
		case routing.Position(announcements[0].Position).Term() == route.Term:
			held = append(held, packet)
		case packet.From == leader.Address:
			laterTermCount++
		}
		return false
	}

	// The leader announces entries for another key, which its successor overwrites.
	for _, follower := range followers {
		s.SetPartition(leader.Address, follower.Address, true)
	}
	peer, startedAt := rpc.NewPeer(s.writer.Process, leader.Address), s.Now()
	for range lostEntryCount {
		request := &wire.WriteRequest{RangeId: route.Range.RangeId, Writes: []*wire.Write{{Key: keys.Encode(Bucket, "other"), IsDelete: true}}}
		peer.Call(&wire.Message{Body: &wire.Message_WriteRequest{WriteRequest: request}}, time.Second, func(*wire.Message) {})
		s.RunFor(3 * time.Millisecond)
	}
	require.Len(t, held, lostEntryCount*routing.WitnessCount)
	for _, follower := range followers {
		s.ResetConnections(leader.Address, follower.Address)
	}
	require.True(t, s.RunUntil(func() bool { return s.getRoute().Term > route.Term }, time.Minute))
	s.Heal()
	s.RunFor(300 * time.Millisecond)

	// It leads again, and the late acknowledgements name the index of a write that no witness knows.
	placement := &wire.Reconfigure{LeaderStoreId: leader.GetID()}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(s.getRoute(), placement, done) }).GetError())
	require.True(t, s.RunUntil(func() bool { return s.getLeader() == leader }, time.Minute))
	isAcknowledged := false
	s.writer.AttemptWrite(s.writer.NewWrite(Operation{Key: scriptKey, Value: s.History.NewValue()}), func(failure *wire.Error) { isAcknowledged = failure == nil })
	require.True(t, s.RunUntil(func() bool { return laterTermCount > 0 }, time.Minute))
	require.Less(t, s.Now()-startedAt, time.Second, "the held calls must not have timed out")
	for _, packet := range held {
		packet.Deliver()
	}
	s.readFor(200 * time.Millisecond)
	require.False(t, isAcknowledged)

	s.Filter = nil
	s.putValue(s.writer)
}

func TestScriptRevokedWitnessesNeverAnswerUnderTheirOldIDs(t *testing.T) {
	s := newScript(t, Options{Controller: controller.Config{DeadTimeout: controller.MinDeadTimeout, LeaseDuration: time.Second}})
	s.putValue(s.reader)
	s.readFor(300 * time.Millisecond)
	witnesses, readerCache := s.GetNodes(1, RoleWitness), s.GetNodes(1, RoleCache)[0]
	revoked := witnesses[:routing.WitnessQuorum]
	revokedID := revoked[0].GetID()

	// The reader's cache keeps the first value and the old witness set, and hears only the revoked two.
	for _, node := range append(s.GetNodes(1, RoleStore), witnesses[routing.WitnessQuorum]) {
		s.SetPartition(node.Address, readerCache.Address, true)
	}
	dropsHeartbeats := true
	s.Filter = func(packet *simloop.Packet) bool {
		return !slices.ContainsFunc(revoked, func(node *Node) bool {
			return packet.To == node.Address && len(packet.Message.GetAnnounceRequest().GetAnnouncements()) > 0 ||
				packet.From == node.Address && packet.Message.GetControl() != nil && dropsHeartbeats
		})
	}
	s.scheduleRemoval(revoked[1].GetID())
	s.putValue(s.writer)
	s.RunFor(time.Second)

	dropsHeartbeats = false
	require.True(t, s.RunUntil(func() bool { return revoked[0].IsReady() && revoked[1].IsReady() }, time.Minute))
	s.readFor(time.Second)
	require.NoError(t, s.History.Check())
	require.NotEqual(t, revokedID, revoked[0].GetID())

	s.Filter = nil
	s.Heal()
	require.NoError(t, s.reader.GetAndWait(scriptKey))
}

func TestScriptCandidateSyncsBeforeRequestingVotes(t *testing.T) {
	s := newScript(t, Options{})
	s.putValue(s.writer)
	counts := map[raft.MessageType]int{}
	s.Filter = func(packet *simloop.Packet) bool {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			counts[raft.MessageType(message.Type)]++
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
	require.Positive(t, counts[raft.MsgPreVoteResponse])
	require.Zero(t, counts[raft.MsgVote])

	for _, follower := range followers {
		follower.Process.SetWorkStalled(false)
	}
	s.putValue(s.writer)
}

func TestScriptReplicaWithOutdatedDescriptorVotes(t *testing.T) {
	s := newScript(t, Options{StoreCount: 7})
	stores := s.GetNodes(1, RoleStore)[3:] // The restart below needs the system range, which is on the others.
	initial := &wire.Reconfigure{Stores: []*wire.Member{stores[0].GetMember(), stores[1].GetMember(), stores[2].GetMember()}}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(s.getRoute(), initial, done) }).GetError())
	s.RunFor(100 * time.Millisecond)
	s.putValue(s.writer)
	leader, followers := s.getLeader(), s.getFollowers()
	lagging, replaced := followers[0], followers[1]
	placement := &wire.Reconfigure{}
	for _, store := range stores {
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
			isAppend := raft.MessageType(message.Type) == raft.MsgAppend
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
	require.Greater(t, merged.Range.WitnessEpoch, left.Range.WitnessEpoch)
	require.False(t, follower.IsRunning())
	follower.Start()
	require.NoError(t, s.WaitUntilConsistent())
}

func TestScriptMergeStepsRequireTheirPreconditions(t *testing.T) {
	s := newScript(t, Options{})
	splitKeys := [][]byte{keys.Encode(Bucket, scriptKey+"+")}
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.Split(s.getRoute(), splitKeys, done) }).GetError())
	s.RunFor(3 * time.Second)
	left, right := s.getRoute(), s.Ranges.Find(splitKeys[0])
	commitMerge := func(absorbed *wire.Descriptor) *wire.Message {
		return s.Call(func(done func(*wire.Message)) { s.Operator.CommitMerge(left, absorbed, done) })
	}
	require.Equal(t, wire.Code_CODE_FAILED_PRECONDITION, commitMerge(right.Range).GetError().GetCode(), "the right range is not frozen")

	// One store misses the freeze.
	stores := s.GetNodes(1, RoleStore)
	stores[slices.IndexFunc(stores, func(n *Node) bool { return n.GetID() != left.LeaderStoreId && n.GetID() != right.LeaderStoreId })].Kill()
	frozen := s.Call(func(done func(*wire.Message)) { s.Operator.Freeze(left.Range, right, done) }).GetRoute()
	require.NotNil(t, frozen.GetRange().GetFrozenFor())
	unfreeze := &wire.StoreRequest{Operation: &wire.StoreRequest_Unfreeze{Unfreeze: &wire.Unfreeze{Evidence: left.Range}}}
	refusal := s.Call(func(done func(*wire.Message)) { s.Operator.callLeader(frozen, unfreeze, done) }).GetError()
	require.Equal(t, wire.Code_CODE_FAILED_PRECONDITION, refusal.GetCode(), "the merge can still apply")
	commitMerge(frozen.Range)
	s.RunFor(time.Second)
	require.Equal(t, left.Range.EndKey, s.getRoute().Range.EndKey)

	s.StartAll()
	require.NoError(t, s.WaitUntilConsistent())
}

func TestScriptRangeCannotShrinkToOneVoter(t *testing.T) {
	s := newScript(t, Options{})
	placement := &wire.Reconfigure{Stores: []*wire.Member{s.getLeader().GetMember()}}
	refusal := s.Call(func(done func(*wire.Message)) { s.Operator.Reconfigure(s.getRoute(), placement, done) }).GetError()
	require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, refusal.GetCode())
}
