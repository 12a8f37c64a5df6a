package scenarios

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/store/dedup"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/internal/witness"
	"github.com/zephyrline/zephyr/test/simulation"
)

// undecidedWriteScenario has a write whose retry window has ended while it is only in the log of a leader
// that is cut off. One other voter is down. The system ranges have their majority on other stores.
type undecidedWriteScenario struct {
	*scenario
	leader, stopped *node
	old, undecided  simulation.Value
}

// newScenarioBesideSystemRanges has the user range on stores of its own.
func newScenarioBesideSystemRanges(t *testing.T) *scenario {
	s := newScenario(t, simulation.Options{StoreCount: 6, Controller: controller.Config{DeadTimeout: time.Hour}})
	s.finishChange(s.startMove(leftKey, s.getSpareStores(leftKey)...))
	s.RunFor(settleDelay)
	return s
}

func newUndecidedWriteScenario(t *testing.T) *undecidedWriteScenario {
	s := &undecidedWriteScenario{scenario: newScenarioBesideSystemRanges(t)}
	s.leader, s.stopped, _ = s.getReplicas(leftKey)
	s.old = s.putValue(leftKey)
	for range 3 {
		s.getValue(leftKey)
		s.RunFor(100 * time.Millisecond)
	}
	s.stopped.Process.Pause()
	for _, n := range s.Nodes {
		s.SetPartition(s.leader.Address, n.Address, n.Role != simulation.RoleCache)
	}
	write := s.newWrite(leftKey)
	require.NotNil(t, s.attemptWrite(s.writer, write))
	s.undecided = write.Value
	s.RunFor(dedup.MaxRetention)
	return s
}

// attemptImpossibleDelete sends the write by which docs/guarantees.md settles an unknown outcome.
func (s *scenario) attemptImpossibleDelete(key string) wire.Code {
	request := &zephyrv1.DeleteRequest{Bucket: simulation.Bucket, Key: key, IfVersion: proto.Uint64(math.MaxUint64)}
	return s.waitForReply(s.startCall(s.writerCache, &wire.Message{Body: &wire.Message_Delete{Delete: request}}, callTimeout)).GetError().GetCode()
}

func (s *scenario) settleOutcome(key string) {
	s.pollUntil("the condition fails", func() bool { return s.attemptImpossibleDelete(key) == wire.Code_CODE_FAILED_PRECONDITION })
}

func TestReadAfterTheRetryWindowMissesNoWriteThatCommits(t *testing.T) {
	s := newUndecidedWriteScenario(t)
	_, failure := s.attemptGet(leftKey)
	require.NotNil(t, failure)
	s.Heal()
	require.Equal(t, s.undecided, s.getValue(leftKey))
	s.stopped.Process.Resume()
}

// newLateWrite returns a write with one second of its window left, and the value before it. The witnesses
// have just been renewed.
func (s *scenario) newLateWrite() (write *simulation.Write, old simulation.Value) {
	old, write = s.putValue(leftKey), s.newWrite(leftKey)
	s.RunFor(dedup.Window - 2*time.Second)
	for range 10 {
		s.getValue(leftKey)
		s.RunFor(100 * time.Millisecond)
	}
	return write, old
}

func hasEntryAbove(packet *simloop.Packet, index uint64) bool {
	return slices.ContainsFunc(packet.Message.GetStoreBatch().GetMessages(), func(m *wire.RaftMessage) bool {
		return len(m.Entries) > 0 && routing.Position(m.Entries[len(m.Entries)-1].Position).Index() > index
	})
}

// The leader is cut off after it has sent a given number of entries, while another voter is down.
func TestReadSettlesAWriteFromTheEndOfItsRetryWindow(t *testing.T) {
	for sentCount := range 2 {
		t.Run(fmt.Sprint(sentCount), func(t *testing.T) {
			s := newScenarioBesideSystemRanges(t)
			leader, stopped, _ := s.getReplicas(leftKey)
			write, old := s.newLateWrite()
			stopped.Process.Pause()
			maxIndex := s.readGroup(leader, leftKey).Commit + uint64(sentCount)
			isUnreachable, announcementCount := false, 0
			cut := s.holdMessages(func(p *simloop.Packet) bool {
				if p.From != leader.Address || p.To == s.writerCache.Address || p.To == s.readerCache.Address {
					return false
				}
				announcementCount += len(p.Message.GetAnnounceRequest().GetAnnouncements())
				isUnreachable = isUnreachable || announcementCount > sentCount*routing.WitnessCount || hasEntryAbove(p, maxIndex)
				return isUnreachable
			})
			s.startWrite(s.writer, write)
			s.RunFor(2 * time.Second)
			require.True(t, cut.hasMatched())
			value, failure := s.attemptGet(leftKey)
			cut.release()
			s.settleOutcome(leftKey)
			if sentCount == 0 {
				require.Nil(t, failure)
				require.Equal(t, old, value)
				require.Equal(t, old, s.getValue(leftKey))
			} else {
				require.NotNil(t, failure)
				require.Equal(t, write.Value, s.getValue(leftKey))
			}
			stopped.Process.Resume()
		})
	}
}

func TestLateWriteSucceeds(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	write, _ := s.newLateWrite()
	require.Nil(t, s.attemptWrite(s.writer, write))
	require.Equal(t, write.Value, s.getValue(leftKey))
}

// The window ends while the witnesses record the write, so no write takes the position that they have.
func TestUnusedReservationBlocksNoRead(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	write, old := s.newLateWrite()
	s.RunFor(900 * time.Millisecond)
	_, first, second := s.getReplicas(leftKey)
	appends := []*interceptor{s.holdAppends(leftKey, first), s.holdAppends(leftKey, second)}
	s.startWrite(s.writer, write)
	s.RunFor(200 * time.Millisecond)
	for _, held := range appends {
		held.stop()
	}
	s.RunFor(time.Second)
	startedAt := s.Now()
	require.Equal(t, old, s.getValue(leftKey))
	require.Less(t, s.Now()-startedAt, 10*time.Millisecond)
}

func TestRestartedWitnessLearnsOfAReservation(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	write, _ := s.newLateWrite()
	_, first, second := s.getReplicas(leftKey)
	appends := []*interceptor{s.holdAppends(leftKey, first), s.holdAppends(leftKey, second)}
	s.startWrite(s.writer, write)
	s.RunFor(10 * time.Millisecond)
	answers := s.observeMessages(func(p *simloop.Packet) bool { return p.Message.GetInitResponse() != nil })
	restartNodes(s.GetNodes(1, simulation.RoleWitness)[:2]...)
	s.pollUntil("a witness is initialized", func() bool {
		s.reader.Get(rightKey, func(simulation.Value, *wire.Error) {})
		return answers.hasMatched()
	})
	require.Equal(t, appends[0].raftMessages[0].Entries[0].Position+1, answers.packets[0].Message.GetInitResponse().Tags[0].Position)
	for _, held := range appends {
		held.stop()
	}
}

func TestCachedEntrySurvivesAnExpiredRenewal(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.newLateWrite()
	s.putValue(rightKey)
	s.RunFor(2 * witness.RenewalTimeout)
	startedAt := s.Now()
	_, isHit := s.getObject(s.readerCache, leftKey)
	require.True(t, isHit)
	require.Less(t, s.Now()-startedAt, 20*time.Millisecond)
}

func TestReadIndexWaitsForALateWriteOfItsKey(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	other, write := s.putValue(rightKey), s.newWrite(leftKey)
	s.RunFor(dedup.Window - witness.RenewalTimeout - 500*time.Millisecond)
	leader, first, second := s.getReplicas(leftKey)
	appends := []*interceptor{s.holdAppends(leftKey, first), s.holdAppends(leftKey, second)}
	s.startWrite(s.writer, write)
	s.RunFor(600 * time.Millisecond)
	d := s.getRoute(leftKey).Range
	waiting := s.startReadIndexRead(leader, d, leftKey)
	s.requireValue(s.startReadIndexRead(leader, d, rightKey), other)
	s.RunFor(100 * time.Millisecond)
	for _, held := range appends {
		held.stop()
	}
	s.requireValue(waiting, write.Value)
}

func TestFailedConditionSettlesAnUnknownOutcome(t *testing.T) {
	s := newUndecidedWriteScenario(t)
	require.NotEqual(t, wire.Code_CODE_FAILED_PRECONDITION, s.attemptImpossibleDelete(leftKey))
	s.stopped.Process.Resume()
	s.settleOutcome(leftKey)
	require.Equal(t, s.old, s.getValue(leftKey))
	s.Heal()
	s.RunFor(10 * time.Second)
	require.Equal(t, s.old, s.getValue(leftKey))
}
