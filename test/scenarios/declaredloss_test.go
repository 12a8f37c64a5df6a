package scenarios

import (
	"testing"
	"time"

	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A store that stayed declared as lost would be skipped without proof at the next restart.
func TestStoreThatReturnsWhileItsLossIsSavedIsAwaitedAgain(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	returning, first, second := s.getReplicas(leftKey)
	returning.Kill()
	s.RunFor(settleDelay)
	for _, store := range []*node{first, second} {
		store.Process.SetWorkDelay(simloop.Interval{Min: 600 * time.Millisecond, Max: 601 * time.Millisecond})
	}
	s.DeclareLost(returning.GetID())
	s.RunFor(10 * time.Millisecond)
	for _, store := range []*node{first, second} {
		store.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	}
	returning.Start()
	s.RunFor(2 * settleDelay)

	returning.Kill()
	restartNodes(append(s.GetNodes(1, simulation.RoleWitness), first, second)...)
	s.requireNoWrite(leftKey, member.DefaultDeadTimeout)
}
