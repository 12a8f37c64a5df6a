package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/net/listing"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// This file has the rules of the witness protocol whose removal rarely or never reaches a client,
// because a second rule covers it. Most tests therefore watch one node's own behaviour.

func TestReplicaWaitsForMinPosition(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	leader, lagging, _ := s.getReplicas(leftKey)
	appends := s.holdAppends(leftKey, lagging)
	latest := s.putValue(leftKey)
	read := s.startRead(lagging, s.getRoute(leftKey).Range, leftKey, s.getAppliedPosition(leader, leftKey))
	s.RunFor(500 * time.Millisecond)
	require.Nil(t, read.reply)
	appends.stop()
	s.requireValue(read, latest)
}

func TestReplicaRefusesKeyOfAnotherRange(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.requireError(s.startRead(s.getLeader(leftKey), s.getRoute(leftKey).Range, rightKey, 0), wire.Code_CODE_RANGE_MISMATCH)
}

func TestReadNeverReportsPositionNewerThanItsValue(t *testing.T) {
	s := newScenario(t, simulation.Options{Store: store.Config{OpenEngine: simulation.OpenUncachedEngine}})
	leader, d := s.getLeader(leftKey), s.getRoute(leftKey).Range
	s.putValue(leftKey)
	leader.Process.SetWorkDelay(simloop.Interval{Max: 20 * time.Millisecond}) // so that jobs overtake each other
	writes := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetWriteResponse() != nil })
	var reads []*pendingCall
	for range 200 {
		s.startWrite(s.writer, s.newWrite(leftKey))
		reads = append(reads, s.startRead(leader, d, leftKey, 0))
		s.RunFor(5 * time.Millisecond)
	}
	s.RunFor(settleDelay)
	require.NotEmpty(t, writes.packets)
	for _, read := range reads {
		response := s.requireSuccess(read).GetReadResponse()
		for _, packet := range writes.packets {
			if write := packet.Message.GetWriteResponse(); write.Position <= response.Position {
				require.LessOrEqual(t, write.Results[0].Version, keys.GetVersion(response.Values[0]))
			}
		}
	}
}

func TestUnfrozenRangeRefusesItsFrozenTag(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	_, lagging, _ := s.getReplicas(rightKey)
	s.holdAppends(rightKey, lagging) // aborts the merge
	frozen := s.freezeRightRange()
	unfreeze := &wire.Unfreeze{Evidence: s.finishChange(s.startMergeCommit(frozen))}
	s.finishChange(s.startLeaderRequest(rightKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Unfreeze{Unfreeze: unfreeze}}))
	s.requireError(s.startRead(s.getLeader(rightKey), frozen, rightKey, 0), wire.Code_CODE_RANGE_MISMATCH)
}

func (s *scenario) getSpareWitnesses(key string) []*wire.Member {
	return slices.DeleteFunc(getMembers(s.GetNodes(1, simulation.RoleWitness)), func(witness *wire.Member) bool {
		return slices.ContainsFunc(s.getRoute(key).Range.Witnesses, witness.EqualVT)
	})
}

func TestNewLeaderAnnouncesEachEntryToTheWitnessesOfItsEpoch(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	old, previous, replacements := s.getRoute(leftKey), s.getLeader(leftKey), s.getSpareWitnesses(leftKey)

	// The followers store a witness change and a write behind it, and learn of neither commit.
	s.observeRaftMessages(func(m raftMessage) bool {
		if m.RangeId == old.Range.RangeId && m.isFrom(previous) {
			m.Commit, m.IsQuiescing = 0, false
		}
		return false
	})
	changed := s.finishChange(s.startReconfiguration(old, &wire.Reconfigure{Witnesses: replacements}, callTimeout))
	s.putValue(leftKey)
	announcements := s.observeMessages(func(p *simloop.Packet) bool {
		return p.From != previous.Address && len(p.Message.GetAnnounceRequest().GetAnnouncements()) > 0
	})
	previous.Kill()
	s.RunFor(maxFailoverDuration)

	receivers := map[uint32][]uint32{}
	for _, packet := range announcements.packets {
		request := packet.Message.GetAnnounceRequest()
		for _, announcement := range request.Announcements {
			receivers[announcement.WitnessEpoch] = append(receivers[announcement.WitnessEpoch], request.WitnessId)
		}
	}
	for _, d := range []*wire.Descriptor{old.Range, changed} {
		require.ElementsMatch(t, []uint32{d.Witnesses[0].Id, d.Witnesses[1].Id, d.Witnesses[2].Id}, receivers[d.WitnessEpoch])
	}
}

func TestSystemRangeRefusesWitnesses(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	systemKey, _ := keys.GetSystemSpan(1)
	placement := &wire.Reconfigure{Witnesses: s.getRoute(leftKey).Range.Witnesses}
	s.requireError(s.startReconfiguration(s.Ranges.Find(systemKey), placement, callTimeout), wire.Code_CODE_INVALID_ARGUMENT)
}

func TestWriteThroughOutdatedRouteFillsNothingUnderTheOldTag(t *testing.T) {
	s := newScenario(t, simulation.Options{WitnessCount: 6})
	s.putValue(leftKey)
	for range 10 { // initializes all three witnesses
		s.getValue(leftKey)
		s.RunFor(20 * time.Millisecond)
	}
	s.holdRoutingUpdates(s.readerCache)
	s.finishChange(s.startReconfiguration(s.getRoute(leftKey), &wire.Reconfigure{Witnesses: s.getSpareWitnesses(leftKey)}, callTimeout))

	// This write's position is above every bound of the old witnesses, which miss the next one.
	require.Nil(t, s.attemptWrite(s.reader, s.newWrite(leftKey)))
	latest := s.putValue(leftKey)
	require.Equal(t, latest, s.getValue(leftKey))
}

func TestListChecksEveryRangeThatItCrosses(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	s.putValue(leftKey)
	s.putValue(rightKey)
	s.RunFor(settleDelay)

	// The reader's cache reaches only a replica that misses the last write.
	leader, lagging, other := s.getReplicas(rightKey)
	appends := s.holdAppends(rightKey, lagging)
	listBucket := func() *pendingCall {
		return s.startCall(s.readerCache, &wire.Message{Body: &wire.Message_List{List: &zephyrv1.ListRequest{Bucket: simulation.Bucket}}}, callTimeout)
	}
	s.requireSuccess(listBucket())
	latest := s.putValue(rightKey)
	for _, store := range []*node{leader, other} {
		s.SetPartition(s.readerCache.Address, store.Address, true)
		s.ResetConnections(s.readerCache.Address, store.Address)
	}
	s.RunFor(10 * time.Millisecond)
	scans := s.observeMessages(func(p *simloop.Packet) bool {
		return p.To == lagging.Address && p.Message.GetReadRequest().GetRangeId() == s.getRangeID(rightKey)
	})
	call := listBucket()
	s.waitUntil("the lagging replica is asked", scans.hasMatched)
	s.RunFor(20 * time.Millisecond)
	appends.release()

	page := &zephyrv1.ListResponse{}
	require.NoError(t, listing.Unmarshal(s.requireSuccess(call).GetListReply().Items, page))
	require.EqualValues(t, latest, page.Objects[1].Size)
}

// A restarted witness has forgotten that it acknowledged the entry, which may still commit.
func TestInitializationCoversUncommittedEntries(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.putValue(leftKey)
	_, first, second := s.getReplicas(leftKey)
	rangeID, restarted := s.getRangeID(leftKey), s.GetNodes(1, simulation.RoleWitness)[0]
	appends := s.holdRaftMessages(func(m raftMessage) bool {
		return m.RangeId == rangeID && (m.isTo(first) || m.isTo(second)) && len(m.Entries) > 0
	})
	s.startWrite(s.writer, s.newWrite(leftKey))
	s.waitUntil("the write is proposed", appends.hasMatched)

	responses := s.observeMessages(func(p *simloop.Packet) bool { return p.To == restarted.Address && p.Message.GetInitResponse() != nil })
	restarted.Kill()
	restarted.Start()
	s.waitUntil("the witness is ready", restarted.IsReady)
	s.initializeWitnesses(rightKey)
	require.True(t, responses.hasMatched())
	require.GreaterOrEqual(t, responses.packets[0].Message.GetInitResponse().Tags[0].Position, appends.raftMessages[0].Entries[0].Position)
	appends.stop()
}
