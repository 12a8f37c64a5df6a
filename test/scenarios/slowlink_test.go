package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

const slowLinkBytesPerSecond = 200 << 10

// putLargeObjects writes about 4 KiB to each of count keys in the range of leftKey.
func (s *scenario) putLargeObjects(count int, interval time.Duration) {
	for index := range count {
		metadata := map[string]string{"m": strings.Repeat("x", 4000)}
		s.putObject(&zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: fmt.Sprint(leftKey, "/", index), UserMetadata: metadata})
		s.RunFor(interval)
	}
}

// observeSuspicions records the signs that store takes leader for dead.
func (s *scenario) observeSuspicions(store, leader *node) *interceptor {
	return s.observeMessages(func(p *simloop.Packet) bool {
		batch := p.Message.GetStoreBatch()
		isSuspicious := batch.GetHeartbeat() != nil && !batch.Heartbeat.HasReceivedHeartbeat
		for _, message := range batch.GetMessages() {
			isSuspicious = isSuspicious || raft.MessageType(message.Type) == raft.MsgPreVote
		}
		return p.From == store.Address && p.To == leader.Address && isSuspicious
	})
}

func TestFollowerBehindSlowLinkCatchesUpWithoutSuspectingItsLeader(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, follower, _ := s.getReplicas(leftKey)
	appends := s.holdAppends(leftKey, follower)
	s.putLargeObjects(250, 0)
	s.SetLinkBandwidth(leader.Address, follower.Address, slowLinkBytesPerSecond)
	appends.stop()

	// The backlog occupies the link for 5 s, and new writes take a quarter of it.
	suspicions := s.observeSuspicions(follower, leader)
	s.putLargeObjects(100, 80*time.Millisecond)
	s.RunFor(time.Second)
	require.Equal(t, s.getAppliedPosition(leader, leftKey), s.getAppliedPosition(follower, leftKey))
	require.False(t, suspicions.hasMatched())
}

func TestReadIndexRoundPassesTheAppendsOnASlowLink(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, slow, other := s.getReplicas(leftKey)
	latest, d := s.putValue(leftKey), s.getRoute(leftKey).Range
	s.SetLinkBandwidth(leader.Address, slow.Address, slowLinkBytesPerSecond)
	s.putLargeObjects(250, 0)

	s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId == d.RangeId && m.isTo(other) && m.ReadRound > 0 })
	startedAt := s.Now()
	s.requireValue(s.startReadIndexRead(leader, d, leftKey), latest)
	require.Less(t, s.Now()-startedAt, 100*time.Millisecond)
	s.SetLinkBandwidth(leader.Address, slow.Address, 0)
}

func TestMoveOverSlowLinkEndsUnderWrites(t *testing.T) {
	s := newScenario(t, simulation.Options{StoreCount: 4})
	leader, follower, _ := s.getReplicas(leftKey)
	target := s.getSpareStores(leftKey)[0]
	s.putLargeObjects(400, 0)
	s.SetLinkBandwidth(leader.Address, target.Address, slowLinkBytesPerSecond)

	placement := &wire.Reconfigure{Stores: []*wire.Member{leader.GetMember(), follower.GetMember(), target.GetMember()}}
	move := s.startReconfiguration(s.getRoute(leftKey), placement, time.Minute)
	s.putLargeObjects(10, 80*time.Millisecond)
	suspicions := s.observeSuspicions(target, leader)
	s.putLargeObjects(250, 80*time.Millisecond)
	require.NotNil(t, move.reply.GetRoute())
	require.False(t, suspicions.hasMatched())
}

func TestEntriesOfManyRangesQueueBoundedBytesOnASlowLink(t *testing.T) {
	const rangeCount, groupCount, groupSize = 6, 25, 100
	s := newScenario(t, simulation.Options{Store: store.Config{MemoryBytes: 1 << 30, DisableLoadSplits: true}})
	leader, follower, _ := s.getReplicas(leftKey)
	for index := range rangeCount {
		s.splitRange(fmt.Sprint("range", index))
	}
	s.RunFor(settleDelay)
	s.SetLinkBandwidth(leader.Address, follower.Address, slowLinkBytesPerSecond)
	appends := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == leader.Address && p.To == follower.Address && p.Message.GetStoreBatch().GetIsBulk()
	})
	for range groupCount {
		for _, call := range s.startCalls(s.writerCache, groupSize, func(index int) *wire.Message {
			put := newLargePut(index)
			put.GetPut().Bucket, put.GetPut().Key = simulation.Bucket, fmt.Sprint("range", index%rangeCount, "/", index)
			return put
		}) {
			s.requireSuccess(call)
		}
	}
	endedAt, sentBytes := s.Now(), 0
	s.SetLinkBandwidth(leader.Address, follower.Address, 0)
	s.RunFor(settleDelay)
	for _, packet := range appends.packets {
		if packet.SentAt <= endedAt {
			sentBytes += packet.Message.SizeVT()
		}
	}
	require.InDelta(t, 8<<20, sentBytes, 2<<20, "of 20 MB")
}
