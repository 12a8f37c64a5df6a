package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/testutil/simloop"
	"github.com/zephyrline/zephyr/test/simulation"
)

// startExport asks the replica of rangeID on store for a part that starts at key.
func (s *scenario) startExport(store *node, rangeID uint64, key string) *pendingCall {
	export := &zephyrv1.ExportPartRequest{BackupNumber: 1, StartBound: backup.EncodeBound(encodeKey(key)), EndBound: []byte(keys.UserEnd)}
	return s.startStoreRequest(store, &wire.StoreRequest{RangeId: rangeID, Operation: &wire.StoreRequest_ExportPart{ExportPart: export}}, callTimeout)
}

func TestDeposedLeaderExportsNothing(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	deposed, rangeID := s.getLeader(leftKey), s.getRangeID(leftKey)
	s.putValue(leftKey)
	s.requireSuccess(s.startExport(deposed, rangeID, leftKey))
	s.SetIsolated(deposed, true)
	s.waitForNewLeader(leftKey, deposed)
	s.putValue(leftKey)
	require.NotNil(t, s.waitForReply(s.startExport(deposed, rangeID, leftKey)).GetError())
}

// A client may have read the write from the follower.
func TestExportHasAWriteThatOnlyAFollowerHasApplied(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.hideSyncLatencies()
	s.putValue(leftKey)
	leader, follower, _ := s.getReplicas(leftKey)
	position := s.getAppliedPosition(leader, leftKey)
	leader.Process.SetWorkDelay(simloop.Interval{Min: 500 * time.Millisecond, Max: 500 * time.Millisecond})
	s.startCall(s.readerCache, &wire.Message{Body: &wire.Message_Put{Put: &zephyrv1.PutRequest{Bucket: simulation.Bucket, Key: "unrecorded"}}}, callTimeout)
	s.pollUntil("the follower applies the write", func() bool { return s.getAppliedPosition(follower, leftKey) > position })
	leader.Process.SetWorkDelay(simloop.DefaultWorkDelay)
	require.Equal(t, position, s.getAppliedPosition(leader, leftKey))
	part := s.requireSuccess(s.startExport(leader, s.getRangeID(leftKey), leftKey)).GetExportPartResponse().Part
	require.EqualValues(t, 2, part.ObjectCount)
}

func TestExportStaysWithinItsRange(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	leader, leftID := s.getLeader(leftKey), s.getRangeID(leftKey)
	part := s.requireSuccess(s.startExport(leader, leftID, leftKey)).GetExportPartResponse().Part
	require.Equal(t, backup.EncodeBound(encodeKey(splitKey)), part.EndBound)
	s.requireError(s.startExport(leader, leftID, rightKey), wire.Code_CODE_UNAVAILABLE)
}

func TestFrozenRangeExportsNothing(t *testing.T) {
	s := newScenario(t, simulation.Options{})
	s.splitRange(splitKey)
	frozen := s.freezeRightRange()
	s.requireError(s.startExport(s.getLeader(rightKey), frozen.RangeId, rightKey), wire.Code_CODE_UNAVAILABLE)
}
