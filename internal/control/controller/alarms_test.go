package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

func (f *fixture) verifyRange(key string) {
	f.requireCall(&wire.Control{Cell: 1, Body: &wire.Control_Verify{Verify: &zephyrv1.VerifyRequest{RangeId: f.findRoute(key).Range.RangeId}}})
}

// raiseAlarm verifies the range of key while one follower reports another checksum.
func (f *fixture) raiseAlarm(key string) {
	isChanged := false
	f.Filter = func(packet *simloop.Packet) bool {
		if replicas := packet.Message.GetVerifyResponse().GetReplicas(); len(replicas) == 1 && !isChanged {
			replicas[0].Checksum, isChanged = []byte("different"), true
		}
		return true
	}
	f.verifyRange(key)
	f.Filter = nil
	require.Len(f.t, f.getStatus(1).InconsistentRangeIds, 1)
}

func TestRangeWithDifferentReplicasNeitherMergesNorMigrates(t *testing.T) {
	options := simulation.Options{CellCount: 2}
	options.Controller.SplitPinDuration, options.Controller.Policy.MergeDelay = 3*time.Second, time.Second
	f := newFixture(t, options)
	f.split(1, 1)
	f.raiseAlarm(rightKey)
	f.RunFor(15 * time.Second)
	require.Len(t, f.listUserRanges(), 2)
	require.Equal(t, []uint64{f.findRoute(rightKey).Range.RangeId}, f.getStatus(1).InconsistentRangeIds)
	migration := &zephyrv1.SplitRequest{Bucket: simulation.Bucket, Key: "000", Cell: 2}
	require.Contains(t, f.call(&wire.Control{Cell: 1, Body: &wire.Control_Split{Split: migration}}).GetError().GetMessage(), "differ")

	f.verifyRange(rightKey)
	f.waitUntil("the merge", func() bool { return len(f.listUserRanges()) == 1 })
}

func TestAlarmCoversEveryPartOfASplitRange(t *testing.T) {
	f := newFixture(t, simulation.Options{})
	f.raiseAlarm(rightKey)
	f.splitAtLeader(2)
	f.RunFor(time.Second)
	require.Len(t, f.getStatus(1).InconsistentRangeIds, 3)
	f.verifyRange("001")
	f.restartController(1)
	require.ElementsMatch(t, []uint64{f.findRoute(leftKey).Range.RangeId, f.findRoute(rightKey).Range.RangeId}, f.getStatus(1).InconsistentRangeIds)
	require.NoError(t, f.WaitUntilConsistent())
	f.verifyRange(leftKey)
	f.verifyRange(rightKey)
	f.restartController(1)
	require.Empty(t, f.getStatus(1).InconsistentRangeIds)
}
