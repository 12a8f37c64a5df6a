package backupclient

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
)

func TestComputeBackupPositions(t *testing.T) {
	type parts = []*zephyrv1.BackupPart
	listed := &zephyrv1.RangeStatus{Id: 1, Generation: 5, StartKey: []byte("b"), EndKey: []byte("e")}
	newPart := func(start, end string, rangeID, generation, position uint64) *zephyrv1.BackupPart {
		return &zephyrv1.BackupPart{
			StartBound: backup.EncodeBound([]byte(start)), EndBound: backup.EncodeBound([]byte(end)), RangeId: rangeID, Generation: generation, Position: position,
		}
	}
	for name, test := range map[string]struct {
		parts    parts
		expected [2]uint64
	}{
		"same range":     {parts{newPart("b", "e", 1, 6, 70)}, [2]uint64{70, 70}},
		"later split":    {parts{newPart("b", "c", 1, 7, 70), newPart("c", "e", 2, 7, 3)}, [2]uint64{70, math.MaxUint64}},
		"later merge":    {parts{newPart("a", "f", 2, 9, 3)}, [2]uint64{math.MaxUint64, math.MaxUint64}},
		"earlier parent": {parts{newPart("a", "f", 2, 3, 900)}, [2]uint64{0, 0}},
		"inner gap":      {parts{newPart("b", "c", 1, 7, 70), newPart("d", "e", 1, 7, 70)}, [2]uint64{0, 70}},
		"final gap":      {parts{newPart("b", "c", 1, 7, 70)}, [2]uint64{0, 70}},
		"no part":        {nil, [2]uint64{0, 0}},
	} {
		positions := computeBackupPositions(listed, test.parts)
		require.Equal(t, test.expected, [2]uint64{positions.MinPosition, positions.MaxPosition}, name)
	}
}
