package lossyfs

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var mountFlag = flag.Bool("mount", false, "also run the tests that mount a file system")

// mountDisk returns a file system with an empty disk named "disk".
func mountDisk(t *testing.T, maxSyncDelay time.Duration) *FileSystem {
	if !*mountFlag {
		t.Skip("needs -mount, and the permission to use FUSE")
	}
	f, err := Mount(filepath.Join(t.TempDir(), "mount"), maxSyncDelay)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, f.Unmount()) })
	require.NoError(t, os.Mkdir(f.GetPath("disk"), 0o700))
	return f
}

func runScript(t *testing.T, f *FileSystem, script string) string {
	output, err := exec.Command("sh", "-ec", `cd "$0"; `+script, f.GetPath("disk")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestPowerLossKeepsOnlySyncedContentAndNames(t *testing.T) {
	f := mountDisk(t, 0)
	runScript(t, f, `echo 1 >synced; echo 2 >empty; echo 3 >removed; sync synced removed .
		echo 4 >>synced; rm removed; echo 5 >unnamed; sync unnamed`)
	assert.Equal(t, "empty:2\nsynced:1\nsynced:4\nunnamed:5\n", runScript(t, f, "grep . *"))
	droppedCount, err := f.CopyAfterPowerLoss("disk", "disk", nil)
	require.NoError(t, err)
	assert.Equal(t, 4, droppedCount)
	assert.Equal(t, "empty\nremoved\nsynced\nremoved:3\nsynced:1\n", runScript(t, f, "ls; grep . *"))
}

// The kill must arrive within the random delay of the fsync, so one of several attempts suffices.
func TestSyncOfAKilledProcessHasNoEffect(t *testing.T) {
	f, droppedCount := mountDisk(t, time.Second), 0
	for attempt := 0; attempt < 10 && droppedCount == 0; attempt++ {
		runScript(t, f, "echo 1 >>file")
		require.NoError(t, f.SyncDisk("disk"))
		runScript(t, f, "echo 2 >>file; sync file & sleep 0.1; kill -9 $! || true; wait")
		var err error
		droppedCount, err = f.CopyAfterPowerLoss("disk", "disk", nil)
		require.NoError(t, err)
	}
	assert.Equal(t, 1, droppedCount)
}
