package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A drain is a write to the system range, which names its witnesses by address and so sees no revocation.
func TestSystemRangeWithoutWitnessesSurvivesTheLossOfAStore(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	require.NotEmpty(t, s.getSystemRoute().Range.RecoveryWitnesses)
	killNodes(s.GetNodes(1, simulation.RoleWitness)...)
	s.RunFor(member.DefaultDeadTimeout)
	s.FindNode(s.getSystemRoute().LeaderStoreId).Kill()
	s.pollUntil("the controller commits a drain", func() bool {
		return s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(s.readerCache, true, done) }).GetError() == nil
	})
	require.Nil(t, s.Call(func(done func(*wire.Message)) { s.Operator.SetDraining(s.readerCache, false, done) }).GetError())
	require.Empty(t, s.getSystemRoute().Range.RecoveryWitnesses)
}
