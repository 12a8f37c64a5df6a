package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

var unknownField = protowire.AppendString(protowire.AppendTag(nil, 9999, protowire.BytesType), "condition")

func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(unknownField)
	return message
}

func TestRequestWithUnknownFieldIsRefused(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	expected := s.putValue(leftKey)
	leader, rangeID := s.getLeader(leftKey), s.getRangeID(leftKey)
	for _, test := range []struct {
		receiver *node
		request  *wire.Message
	}{
		{s.writerCache, addUnknownField(&wire.Message{})},
		{s.writerCache, &wire.Message{Body: &wire.Message_Put{Put: addUnknownField(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: leftKey})}}},
		{s.writerCache, &wire.Message{Body: &wire.Message_Get{Get: addUnknownField(&zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: leftKey})}}},
		{leader, &wire.Message{Body: &wire.Message_WriteRequest{WriteRequest: &wire.WriteRequest{
			RangeId: rangeID, Writes: []*wire.Write{addUnknownField(&wire.Write{Key: encodeKey(leftKey)})},
		}}}},
		{leader, &wire.Message{Body: &wire.Message_ReadRequest{ReadRequest: &wire.ReadRequest{RangeId: rangeID, Scan: addUnknownField(&wire.Scan{})}}}},
		{leader, &wire.Message{Body: &wire.Message_StoreRequest{StoreRequest: &wire.StoreRequest{
			Operation: &wire.StoreRequest_SnapshotChunk{SnapshotChunk: addUnknownField(&wire.SnapshotChunk{})},
		}}}},
	} {
		failure := s.waitForReply(s.startCall(test.receiver, test.request, callTimeout)).GetError()
		require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, failure.GetCode(), test.request)
		require.Contains(t, failure.Message, "has field number 9999")
		require.Equal(t, expected, s.getValue(leftKey))
	}
}

// sendUnknownEntry writes to key, and adds an unknown field to the copy of that entry which follower receives.
func (s *scenario) sendUnknownEntry(key string, follower *node) {
	rangeID := s.getRangeID(key)
	appends := s.observeMessages(func(packet *simloop.Packet) (isModified bool) {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			if packet.To == follower.Address && message.RangeId == rangeID && len(message.Entries) > 0 {
				message.Entries[0].Data, isModified = slices.Concat(message.Entries[0].Data, unknownField), true
			}
		}
		return isModified
	})
	s.putValue(key)
	s.waitUntil("the modified entry", appends.hasMatched)
	appends.stop()
}

func TestMergeBesideAReplicaThatHasStoppedLeavesNoRangeFrozen(t *testing.T) {
	for _, stoppedKey := range []string{leftKey, rightKey} {
		t.Run(stoppedKey, func(t *testing.T) {
			s := newScenario(t, simulation.Options{})
			s.splitRange(splitKey)
			s.RunFor(settleDelay)
			_, stopped, _ := s.getReplicas(stoppedKey)
			s.holdSnapshotChunks(stopped)
			s.sendUnknownEntry(stoppedKey, stopped)
			s.freezeRightRange()
			s.controller.stop()
			s.requireWriteWithin(rightKey, 5*time.Second)
			s.putValue(leftKey)
		})
	}
}

// Only the left range can commit or abort the merge, so this is the documented outage of a frozen range beside a neighbour that is out of service.
func TestMergeBesideALeaderThatHasStoppedWaitsForIt(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.RunFor(settleDelay)
	leader := s.getLeader(leftKey)
	s.commitUnknownEntry()
	s.waitForNewLeader(leftKey, leader)
	s.RunFor(settleDelay)
	s.freezeRightRange()
	s.controller.stop()
	s.requireNoWrite(rightKey, 20*time.Second)
	leader.Start()
	s.putValue(rightKey)
	s.putValue(leftKey)
}

func TestReplicaStopsAtUnknownEntry(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	leader, follower, _ := s.getReplicas(leftKey)
	initialPosition := s.getAppliedPosition(follower, leftKey)
	chunks := s.holdSnapshotChunks(follower)
	s.sendUnknownEntry(leftKey, follower)
	s.putValue(leftKey)
	s.putValue(rightKey)
	s.RunFor(settleDelay)
	require.Equal(t, initialPosition, s.getAppliedPosition(follower, leftKey))
	require.Equal(t, s.getAppliedPosition(s.getLeader(rightKey), rightKey), s.getAppliedPosition(follower, rightKey))

	chunks.release()
	s.pollUntil("a snapshot", func() bool { return s.getAppliedPosition(follower, leftKey) == s.getAppliedPosition(leader, leftKey) })
}

// commitUnknownEntry cuts the power of the leader of leftKey, after it has sent an entry of an unknown kind.
func (s *scenario) commitUnknownEntry() {
	leader, rangeID := s.getLeader(leftKey), s.getRangeID(leftKey)
	// Both followers get the modified entry, and neither learns that it is committed.
	appends := s.observeMessages(func(packet *simloop.Packet) (isModified bool) {
		for _, message := range packet.Message.GetStoreBatch().GetMessages() {
			if message.RangeId == rangeID && len(message.Entries) > 0 {
				message.Entries[0].Data, isModified = slices.Concat([]byte{0xff}, message.Entries[0].Data[1:]), true
			}
		}
		return isModified
	})
	acknowledgements := s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId == rangeID && m.isTo(leader) })
	s.startWrite(s.writer, s.newWrite(leftKey))
	s.waitUntil("the modified entry", appends.hasMatched)
	s.RunFor(50 * time.Millisecond) // The leader syncs the only readable copy, from which checkOutcome recovers the range.
	leader.CutPower()
	acknowledgements.stop()
	s.RunFor(10 * time.Millisecond)
	appends.stop()
}

func TestLeaderSurvivesAnEntryOfAnUnknownKind(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.putValue(leftKey)
	s.RunFor(settleDelay)
	_, follower, other := s.getReplicas(leftKey)
	initialPosition, rangeID := s.getAppliedPosition(follower, leftKey), s.getRangeID(leftKey)
	s.commitUnknownEntry()
	announcements := s.observeMessages(func(packet *simloop.Packet) bool {
		return slices.ContainsFunc(packet.Message.GetAnnounceRequest().GetAnnouncements(), func(a *wire.Announcement) bool { return a.RangeId == rangeID && a.RaisesFloor })
	})
	s.waitUntil("the next leader invalidates all keys", announcements.hasMatched)
	s.putValue(rightKey)
	for _, store := range []*node{follower, other} {
		require.Equal(t, initialPosition, s.getAppliedPosition(store, leftKey))
	}
}
