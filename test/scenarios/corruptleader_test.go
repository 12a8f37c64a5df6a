package scenarios

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/test/simulation"
)

// A damaged replica is repaired only once its range has all voters, which takes a snapshot that it
// cannot read.
func TestCorruptLeaderHandsOffSoThatSnapshotsSucceed(t *testing.T) {
	s := newScenario(t, frequentCheckpoints)
	leader, wiped, _ := s.getReplicas(leftKey)
	for index := range 20 {
		s.putObject(&zephyrv1.PutRequest{Key: fmt.Sprint("key", index), Location: make([]byte, 1000)})
	}
	s.RunFor(settleDelay)
	id := leader.GetID()
	s.damageKey(leader, encodeKey("key7"), simulation.FlipBit(0.01))
	wiped.Wipe()
	wiped.Start()
	s.controller.stop()
	s.RunFor(settleDelay)
	require.NoError(t, s.WaitUntilConsistent())
	require.Equal(t, id, leader.GetID())
}
