package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/control/controller"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The two silent witnesses may be running the first release, and answering one of its caches.
func TestUpgradeFromFormat1RevokesNoWitnessWithinItsLease(t *testing.T) {
	s := newScenarioWithoutBootstrap(t, simulation.Options{})
	s.restoreFixture("testdata/v1.zip")
	s.RunFor(fixtureAge)
	s.StartAll()
	for _, witness := range s.GetNodes(1, simulation.RoleWitness)[:2] {
		witness.Kill()
	}
	startedAt := s.Now()
	require.NoError(t, s.NewClient().PutAndWait(leftKey))
	require.Greater(t, s.Now()-startedAt, controller.DefaultLeaseDuration)
	s.StartAll()
}
