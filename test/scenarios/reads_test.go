package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/store/raft"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	s.getValue(leftKey)

	// The reader's cache hears only the old leader, which is paused and misses its own deposition.
	deposed := s.getLeader(leftKey)
	s.blockTrafficTo(deposed, s.readerCache)
	s.blockTrafficTo(s.readerCache, deposed)
	deposed.Process.Pause()
	latest := s.putValue(leftKey)

	rounds := s.observeRaftMessages(func(m raftMessage) bool {
		return m.RangeId == s.getRangeID(leftKey) && m.isFrom(deposed) && m.hasType(raft.MsgHeartbeat) && m.ReadRound > 0
	})
	fallbacks := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == s.readerCache.Address && p.To == deposed.Address && p.Message.GetReadRequest().GetUseReadIndex()
	})
	deposed.Process.Resume()
	_, failure := s.attemptGet(leftKey)
	require.True(t, fallbacks.hasMatched(), "the cache did not ask the deposed leader")
	require.True(t, rounds.hasMatched(), "the deposed leader did not act as a leader")
	require.NotNil(t, failure)

	s.Heal()
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestNewLeaderConfirmsNothingBeforeItsFirstCommit(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	d, previous := s.getRoute(leftKey).Range, s.getLeader(leftKey)

	// The followers store an acknowledged write, but never learn that it is committed.
	commitIndexes := s.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == d.RangeId && m.isFrom(previous) && len(m.Entries) == 0
	})
	latest := s.putValue(leftKey)
	position := s.getAppliedPosition(previous, leftKey)
	s.waitUntil("the leader has tried to send its commit index", commitIndexes.hasMatched)
	acknowledgements := s.holdRaftMessages(func(m raftMessage) bool { return m.RangeId == d.RangeId && m.hasType(raft.MsgAppendResponse) })
	previous.Kill()
	leader := s.waitForNewLeader(leftKey, previous)
	require.True(t, commitIndexes.hasMatched())

	requests := s.observeMessages(func(p *simloop.Packet) bool { return p.To == leader.Address && p.Message.GetInitRequest() != nil })
	responses := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetInitResponse() != nil })
	read := s.startReadIndexRead(leader, d, leftKey)
	_, failure := s.attemptGet(leftKey)
	require.Less(t, s.getAppliedPosition(leader, leftKey), position)
	require.True(t, requests.hasMatched())
	require.False(t, responses.hasMatched())
	require.Nil(t, read.reply)
	require.NotNil(t, failure)

	acknowledgements.release()
	s.requireValue(read, latest)
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestOldHeartbeatResponsesConfirmNoLaterRead(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	old := s.putValue(leftKey)
	d, deposed := s.getRoute(leftKey).Range, s.getLeader(leftKey)

	responses := s.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == d.RangeId && m.hasType(raft.MsgHeartbeatResponse) && m.ReadRound > 0
	})
	early := s.startReadIndexRead(deposed, d, leftKey)
	s.waitUntil("both followers have responded", func() bool { return len(responses.raftMessages) == 2 })
	responses.stop()

	s.blockTrafficTo(deposed)
	deposed.Process.Pause()
	s.putValue(leftKey)
	deposed.Process.Resume()

	// An identical request starts after the write. Then the old responses arrive, twice.
	late := s.startReadIndexRead(deposed, d, leftKey)
	for range 2 {
		s.RunFor(10 * time.Millisecond)
		responses.deliverHeld()
	}
	s.requireValue(early, old)
	s.requireError(late, wire.Code_CODE_NOT_LEADER)
}

func TestCacheWithOldWitnessSetSeesNewWrite(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	s.putValue(leftKey)
	s.getValue(leftKey)
	old := s.getRoute(leftKey)
	replacements := s.getSpareWitnesses(leftKey)

	s.holdRoutingUpdates(s.readerCache)
	s.startWrite(s.writer, s.newWrite(rightKey))
	s.finishChange(s.startReconfiguration(old, &wire.Reconfigure{Witnesses: replacements}, callTimeout))
	latest := s.putValue(leftKey)

	checks := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From == s.readerCache.Address && p.Message.GetCheckRequest() != nil
	})
	require.Equal(t, latest, s.getValue(leftKey))
	require.Equal(t, []uint32{old.Range.WitnessEpoch}, checks.packets[0].Message.GetCheckRequest().WitnessEpochs)
}

func TestOverwriteReplacesEveryFieldInOtherCache(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	for _, put := range []*zephyrv1.PutRequest{
		{Size: 1, Checksum: []byte("sum-1"), Location: []byte("location-1"), UserMetadata: map[string]string{"a": "1", "b": "1"}},
		{Size: 2, Checksum: []byte("sum-2"), Location: []byte("location-2"), UserMetadata: map[string]string{"a": "2"}},
		{},
	} {
		put.Key = leftKey
		written := s.putObject(put)
		for _, cache := range []*node{s.readerCache, s.writerCache} {
			s.pollUntil("the entry is warm", func() bool {
				object, isHit := s.getObject(cache, leftKey)
				require.Equal(t, written.ModifiedUnixNanoseconds, object.ModifiedAt.AsTime().UnixNano())
				require.EqualExportedValues(t, &zephyrv1.Object{
					Version: written.Version, ModifiedAt: object.ModifiedAt,
					Size: put.Size, Checksum: put.Checksum, Location: put.Location, UserMetadata: put.UserMetadata,
				}, object)
				return isHit
			})
		}
	}
}

func TestBurstsOfFallbackReadsAreServedAndSplitFinishes(t *testing.T) {
	const burstSize = 6000 // above the store's limit on the reads of one ReadIndex round
	s := newScenario(t, simulation.Options{Controller: controller.Config{
		SuspectTimeout: time.Second, DeadTimeout: 2 * time.Second, LeaseDuration: time.Second,
	}})
	s.getValue(leftKey)
	for _, witness := range s.GetNodes(1, simulation.RoleWitness)[:2] {
		witness.Kill()
	}
	reads := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetReadRequest().GetUseReadIndex() })

	// The split needs the gate, which opens when the two witnesses are revoked.
	split := s.startSplit(splitKey)
	var gets []*pendingCall
	for split.reply == nil {
		for index := range burstSize {
			request := &zephyrv1.GetRequest{Bucket: simulation.Bucket, Key: fmt.Sprint("key", index)}
			gets = append(gets, s.startCall(s.readerCache, &wire.Message{Body: &wire.Message_Get{Get: request}}, time.Second))
		}
		s.RunFor(250 * time.Millisecond)
	}
	s.requireSuccess(split)

	replyCounts, fallbackKeyCount := map[wire.Code]int{}, 0
	for _, get := range gets {
		replyCounts[s.waitForReply(get).GetError().GetCode()]++
	}
	for _, packet := range reads.packets {
		fallbackKeyCount += len(packet.Message.GetReadRequest().Keys)
	}
	require.Equal(t, map[wire.Code]int{wire.Code_CODE_UNSPECIFIED: len(gets)}, replyCounts)
	require.Positive(t, fallbackKeyCount)
	require.LessOrEqual(t, fallbackKeyCount, len(gets), "retries amplified the load on the leader")
}
