package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/test/simulation"
)

// The leader's disk loses its last write before any witness has a durable position of it, and the only other
// copy is away for longer than the dead timeout. That leaves the positions in the announcements.
func TestWitnessesVetoTheSkipOfTheLastCopy(t *testing.T) {
	for name, test := range map[string]struct {
		isRead, restartsWitnesses bool
		tagIdleTimeout            time.Duration
	}{
		"range that no cache has checked":   {},
		"tag that becomes idle":             {isRead: true, tagIdleTimeout: time.Second},
		"witnesses that restart after veto": {isRead: true, restartsWitnesses: true},
	} {
		t.Run(name, func(t *testing.T) {
			var options simulation.Options
			options.Witness.TagIdleTimeout = test.tagIdleTimeout
			s := newScenario(t, options)
			s.dropDurablePositions() // They might expose the old disk before the skip is due.
			leader, current, lagging := s.getReplicas(leftKey)
			if s.putValue(leftKey); test.isRead {
				s.getValue(leftKey)
			}
			s.RunFor(settleDelay / 2)
			appends := s.holdAppends(leftKey, lagging)
			image := leader.SaveDisk()
			latest := s.putValue(leftKey)

			current.Process.Pause()
			s.restartWithDisk(leader, image)
			appends.stop()
			s.requireNoWrite(rightKey, 2*member.DefaultDeadTimeout)
			if test.restartsWitnesses {
				for _, witness := range s.GetNodes(1, simulation.RoleWitness) {
					witness.Kill()
					witness.Start()
				}
				s.requireNoWrite(rightKey, 10*time.Second)
			}
			require.Contains(t, s.getWait(leader, current).GetBlockingReason(), "knows of entry")
			current.Process.Resume()
			require.Equal(t, latest, s.getValue(leftKey))
		})
	}
}
