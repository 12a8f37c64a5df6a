package scenarios

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/internal/store/dedup"
	"github.com/zephyrline/zephyr/test/simulation"
)

// undecidedWriteScenario has a write whose retry window has ended while it is only in the log of a leader
// that is cut off. One other voter is down. The system ranges have their majority on other stores.
type undecidedWriteScenario struct {
	*scenario
	leader, stopped *node
	old, undecided  simulation.Value
}

func newUndecidedWriteScenario(t *testing.T) *undecidedWriteScenario {
	options := simulation.Options{StoreCount: 6, Controller: controller.Config{DeadTimeout: time.Hour}}
	s := &undecidedWriteScenario{scenario: newScenario(t, options)}
	s.finishChange(s.startMove(leftKey, s.getSpareStores(leftKey)...))
	s.RunFor(settleDelay)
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

func TestKnownBugWriteCommitsAfterAReadBeyondItsRetryWindow(t *testing.T) {
	s := newUndecidedWriteScenario(t)
	require.Equal(t, s.old, s.getValue(leftKey))
	s.Heal()
	s.settleOutcome(leftKey)
	require.Equal(t, s.undecided, s.getValue(leftKey))
	s.stopped.Process.Resume()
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
