package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/store"
	"github.com/zephyrline/zephyr/test/simulation"
)

// newScenarioWithoutLogMemory has stores that leave all committed writes on the disk at boot.
func newScenarioWithoutLogMemory(t *testing.T) *scenario {
	return newScenario(t, simulation.Options{Store: store.Config{MaxLogMemoryBytes: 1}})
}

func TestUnloadedEntriesAreReplayedAndNeverSent(t *testing.T) {
	s := newScenarioWithoutLogMemory(t)
	leader, other, lagging := s.getReplicas(leftKey)
	for range 40 { // Each admin entry is a job of its own, so the leader is elected during its replay.
		s.requireSuccess(s.startLeaderRequest(leftKey, &wire.StoreRequest{Operation: &wire.StoreRequest_Verify{Verify: &wire.Verify{}}}))
	}
	s.RunFor(settleDelay)
	lagging.Kill()
	s.putValue(leftKey)
	s.splitRange(splitKey)
	s.fillLargeBucket(3)
	latest := s.putValue(rightKey)
	s.RunFor(settleDelay)
	leader.CutPower()
	other.CutPower()

	s.StartAll()
	s.setWorkDelayOfStores(100 * time.Millisecond)
	s.RunFor(10 * time.Second)
	s.setWorkDelayOfStores(0)
	require.Equal(t, latest, s.getValue(rightKey))
}

func TestCheckpointSavesUnloadedEntriesThatCannotBeApplied(t *testing.T) {
	s := newScenarioWithoutLogMemory(t)
	s.writeUnflushedConditions(leftKey)
	s.RunFor(settleDelay)
	_, damaged, _ := s.getReplicas(leftKey)
	damaged.CutPower()
	before := s.readGroup(damaged, leftKey)
	segments := s.listFiles(damaged.SaveDisk(), s.getDirectory(damaged.SaveDisk(), "log"), ".v1")
	s.damageKey(damaged, encodeKey(leftKey), simulation.FlipBit(0.001))
	s.holdSnapshotChunks(damaged)
	damaged.Start()
	s.RunFor(settleDelay)
	s.putValue(rightKey)
	s.waitForCheckpoint()

	require.NotEqual(t, segments, s.listFiles(damaged.SaveDisk(), s.getDirectory(damaged.SaveDisk(), "log"), ".v1"))
	after := s.readGroup(damaged, leftKey)
	require.Contains(t, after.Entries, before.Entries[len(before.Entries)-1])
}
