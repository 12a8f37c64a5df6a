package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A connection that has reached another witness would stay after the address leads to the right one again.
func TestNoNodeKeepsAConnectionToAnotherWitness(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	witness := s.GetNodes(1, simulation.RoleWitness)[0]
	oldID := witness.GetID()
	s.holdMessages(func(p *simloop.Packet) bool { return p.Message.GetControl() != nil }) // Nobody learns of a revocation.
	witness.Wipe()
	witness.Start()
	requests := s.observeMessages(func(p *simloop.Packet) bool {
		return p.Message.GetAnnounceRequest().GetWitnessId() == oldID || p.Message.GetCheckRequest().GetWitnessId() == oldID
	})
	for range 20 {
		s.putValue(leftKey)
		s.getValue(leftKey)
		s.RunFor(100 * time.Millisecond)
	}
	require.False(t, requests.hasMatched())
}
