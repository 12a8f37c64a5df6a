package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/test/simulation"
)

// Six machines are the control. See journal/bugs/small-cell-waits-after-power-loss.md.
func TestKnownBugCellOfFourOrFiveMachinesWaitsForOneAfterAPowerLoss(t *testing.T) {
	const observedDuration = time.Minute
	for _, machineCount := range []int{4, 5, 6} {
		t.Run(fmt.Sprint(machineCount, " machines"), func(t *testing.T) {
			s := newScenario(t, simulation.Options{MachineCount: machineCount, StoreCount: machineCount, WitnessCount: machineCount, CacheCount: machineCount})
			s.RunFor(10 * time.Second) // Six machines choose their position holders.
			s.putValue(leftKey)
			var lost *node
			for _, store := range s.GetNodes(1, simulation.RoleStore) {
				if s.isMember(leftKey, store) && store.Machine != s.readerCache.Machine && store.Machine != s.writerCache.Machine {
					lost = store
				}
			}
			for _, n := range s.Nodes {
				n.CutPower()
			}
			for _, n := range s.Nodes {
				if n.Machine != lost.Machine {
					n.Start()
				}
			}
			isWaiting := true
			for deadline := s.Now() + observedDuration; isWaiting && s.Now() < deadline; s.RunFor(time.Second) {
				isWaiting = s.attemptWrite(s.writer, s.newWrite(leftKey)) != nil
			}
			if isWaiting {
				s.DeclareLost(lost.GetID())
				s.putValue(leftKey)
			}
			require.Equal(t, machineCount < 6, isWaiting)
		})
	}
}

// The other history of that wait. Position holders on the remaining machines would prove the old disk, and lose the write.
func TestCellOfFourOrFiveMachinesLosesNoWriteToOldDisksOutsideTheRange(t *testing.T) {
	for _, machineCount := range []int{4, 5} {
		t.Run(fmt.Sprint(machineCount, " machines"), func(t *testing.T) {
			s := newScenario(t, simulation.Options{MachineCount: machineCount, StoreCount: machineCount, WitnessCount: machineCount})
			silent, _, lagging := s.getReplicas(leftKey)
			s.putValue(leftKey)
			s.RunFor(settleDelay)
			var silentNodes, laggingNodes, restored []*node
			for _, n := range slices.Concat(s.GetNodes(1, simulation.RoleStore), s.GetNodes(1, simulation.RoleWitness)) {
				switch n.Machine {
				case silent.Machine:
					silentNodes = append(silentNodes, n)
				case lagging.Machine:
					laggingNodes = append(laggingNodes, n)
				default:
					restored = append(restored, n)
				}
			}
			killNodes(laggingNodes...)
			images := saveDisks(restored)
			latest := s.putValue(leftKey)
			killNodes(silentNodes...)
			restoreDisks(restored, images)
			startNodes(slices.Concat(restored, laggingNodes)...)
			s.requireNoWrite(rightKey, 10*time.Second)
			startNodes(silentNodes...)
			require.Equal(t, latest, s.getValue(leftKey))
		})
	}
}
