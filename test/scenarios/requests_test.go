package scenarios

import (
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/net/rpc"
	"github.com/zephyrline/zephyr/test/simulation"
)

// This file sends requests to chosen nodes, as a cache or a controller would. They are not part of
// the checked history.

const callTimeout = 10 * time.Second

// pendingCall has a nil reply until the call ends.
type pendingCall struct{ reply *wire.Message }

func (s *scenario) startCall(target *node, request *wire.Message, timeout time.Duration) *pendingCall {
	return s.startCallWithGracePeriod(target, request, timeout, 0)
}

// startCallWithGracePeriod waits for the reply until gracePeriod after the timeout that target is told.
func (s *scenario) startCallWithGracePeriod(target *node, request *wire.Message, timeout, gracePeriod time.Duration) *pendingCall {
	call := &pendingCall{}
	if s.peers[target.Process] == nil {
		s.peers[target.Process] = rpc.NewPeer(s.process, target.Address)
	}
	s.peers[target.Process].CallWithGracePeriod(request, 0, timeout, gracePeriod, func(reply *wire.Message) { call.reply = reply.CloneVT() })
	return call
}

func (s *scenario) waitForReply(call *pendingCall) *wire.Message {
	s.t.Helper()
	s.waitUntil("the call ends", func() bool { return call.reply != nil })
	return call.reply
}

func (s *scenario) requireSuccess(call *pendingCall) *wire.Message {
	s.t.Helper()
	require.Nil(s.t, s.waitForReply(call).GetError())
	return call.reply
}

func (s *scenario) requireError(call *pendingCall, expected wire.Code) {
	s.t.Helper()
	require.Equal(s.t, expected, s.waitForReply(call).GetError().GetCode(), "reply: %v", call.reply)
}

func (s *scenario) putObject(put *zephyrv1.PutRequest) *wire.WriteReply {
	s.t.Helper()
	put.Bucket = simulation.Bucket
	return s.requireSuccess(s.startCall(s.writerCache, &wire.Message{Body: &wire.Message_Put{Put: put}}, callTimeout)).GetWriteReply()
}

// getObject returns the object without its key.
func (s *scenario) getObject(cache *node, key string) (object *zephyrv1.Object, isHit bool) {
	s.t.Helper()
	request := &wire.Message{Body: &wire.Message_Get{Get: &zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: key}}}
	reply := s.requireSuccess(s.startCall(cache, request, callTimeout)).GetGetReply()
	object = &zephyrv1.Object{}
	require.NoError(s.t, object.UnmarshalVT(reply.Value))
	return object, reply.IsCacheHit
}

// startRead reads key from the replica of d on store, at or after minPosition.
func (s *scenario) startRead(store *node, d *wire.Descriptor, key string, minPosition uint64) *pendingCall {
	request := newReadRequest(d, key)
	request.GetReadRequest().MinPosition = minPosition
	return s.startCall(store, request, callTimeout)
}

func (s *scenario) startReadIndexRead(store *node, d *wire.Descriptor, key string) *pendingCall {
	request := newReadRequest(d, key)
	request.GetReadRequest().UseReadIndex = true
	return s.startCall(store, request, callTimeout)
}

func newReadRequest(d *wire.Descriptor, key string) *wire.Message {
	return &wire.Message{Body: &wire.Message_ReadRequest{ReadRequest: &wire.ReadRequest{
		RangeId: d.RangeId, WitnessEpoch: d.WitnessEpoch, Keys: [][]byte{encodeKey(key)}, Accounts: []uint32{0},
	}}}
}

func (s *scenario) requireValue(read *pendingCall, expected simulation.Value) {
	s.t.Helper()
	object := &zephyrv1.Object{}
	require.NoError(s.t, object.UnmarshalVT(s.requireSuccess(read).GetReadResponse().Values[0]))
	require.EqualValues(s.t, expected, object.Size)
}

// applyWrites sends writes, which must be in the range of key, to its leader as one entry.
func (s *scenario) applyWrites(key string, writes []*wire.Write) []*wire.WriteResult {
	s.t.Helper()
	request := &wire.Message{Body: &wire.Message_WriteRequest{WriteRequest: &wire.WriteRequest{RangeId: s.getRangeID(key), Writes: writes}}}
	return s.requireSuccess(s.startCall(s.getLeader(key), request, callTimeout)).GetWriteResponse().Results
}

func (s *scenario) startStoreRequest(store *node, request *wire.StoreRequest, timeout time.Duration) *pendingCall {
	return s.startCall(store, &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: request}}, timeout)
}

func (s *scenario) startLeaderRequest(key string, request *wire.StoreRequest) *pendingCall {
	request.RangeId = s.getRangeID(key)
	return s.startStoreRequest(s.getLeader(key), request, callTimeout)
}

// inspectReplica returns the applied state of a replica, or nil if store has none.
func (s *scenario) inspectReplica(store *node, rangeID uint64) *wire.RangeState {
	request := &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_InspectReplica{InspectReplica: &wire.InspectReplica{}}}
	reply := s.waitForReply(s.startStoreRequest(store, request, callTimeout))
	if reply.GetError() != nil {
		require.Equal(s.t, wire.Code_CODE_RANGE_MISMATCH, reply.GetError().Code, "reply: %v", reply)
	}
	return reply.GetRangeState()
}

func (s *scenario) getAppliedPosition(store *node, key string) uint64 {
	return s.inspectReplica(store, s.getRangeID(key)).GetAppliedPosition()
}

// finishChange waits for the reply to a change, and until the new descriptor has been reported.
func (s *scenario) finishChange(call *pendingCall) *wire.Descriptor {
	s.t.Helper()
	d := s.requireSuccess(call).GetRoute().Range
	s.waitUntil("the change is reported", func() bool { return s.Ranges.Find(d.StartKey).Range.Generation >= d.Generation })
	return d
}

func (s *scenario) startSplit(key string) *pendingCall {
	return s.startLeaderRequest(key, &wire.StoreRequest{Operation: &wire.StoreRequest_Split{Split: &wire.Split{Keys: [][]byte{encodeKey(key)}}}})
}

// splitRange starts a new range at key, and waits until it has a leader.
func (s *scenario) splitRange(key string) {
	s.t.Helper()
	parentID := s.finishChange(s.startSplit(key)).RangeId
	s.waitUntil("the new range has a leader", func() bool { return s.getRangeID(key) != parentID && s.getLeader(key) != nil })
}

func (s *scenario) startReconfiguration(route *wire.Route, placement *wire.Reconfigure, timeout time.Duration) *pendingCall {
	placement.Generation = route.Range.Generation
	request := &wire.StoreRequest{RangeId: route.Range.RangeId, Operation: &wire.StoreRequest_Reconfigure{Reconfigure: placement}}
	return s.startStoreRequest(s.FindNode(route.LeaderStoreId), request, timeout)
}

// startMove moves the range of key to stores.
func (s *scenario) startMove(key string, stores ...*node) *pendingCall {
	return s.startReconfiguration(s.getRoute(key), &wire.Reconfigure{Stores: getMembers(stores)}, callTimeout)
}

func (s *scenario) transferLeadership(route *wire.Route, successor *node) {
	s.t.Helper()
	s.requireSuccess(s.startReconfiguration(route, &wire.Reconfigure{LeaderStoreId: successor.GetID()}, callTimeout))
	s.waitUntil(successor.Name+" leads", func() bool { return s.Ranges.FindByID(route.Range.RangeId).LeaderStoreId == successor.GetID() })
}

// freezeRightRange freezes the range of rightKey for a merge into that of leftKey.
func (s *scenario) freezeRightRange() *wire.Descriptor {
	s.t.Helper()
	s.waitUntil("the ranges can merge", func() bool { return routing.CanMerge(s.getRoute(leftKey).Range, s.getRoute(rightKey).Range) })
	freeze := &wire.Freeze{Generation: s.getRoute(rightKey).Range.Generation, Left: s.getRoute(leftKey).Range}
	return s.finishChange(s.startLeaderRequest(rightKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Freeze{Freeze: freeze}}))
}

func (s *scenario) startMergeCommit(frozen *wire.Descriptor) *pendingCall {
	return s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_CommitMerge{CommitMerge: &wire.CommitMerge{Right: frozen}}})
}

func (s *scenario) commitMerge(frozen *wire.Descriptor) {
	s.t.Helper()
	require.Equal(s.t, frozen.EndKey, s.finishChange(s.startMergeCommit(frozen)).EndKey)
}

func getMembers(nodes []*node) (members []*wire.Member) {
	for _, n := range nodes {
		members = append(members, n.GetMember())
	}
	return members
}
