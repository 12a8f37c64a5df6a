package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLaterBootOutranksOneFromAnotherImage(t *testing.T) {
	fs, wallTime := vfs.NewCrashableMem(), time.Unix(1_700_000_000, 0)
	log, _ := openLog(t, fs)
	previous, err := log.BeginEpoch(wallTime)
	require.NoError(t, err)
	for range 20 {
		wallTime = wallTime.Add(time.Second)
		image, _ := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		position, err := image.BeginEpoch(wallTime)
		require.NoError(t, err)
		require.Greater(t, position.BootEpoch, previous.BootEpoch)
		previous = position
	}
}
