package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDeviceReadsCountAnUncachedRead(t *testing.T) {
	directory, registry := t.TempDir(), prometheus.NewPedanticRegistry()
	registry.MustRegister(deviceCollector{directory})
	getReadCount := func() float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		if len(families) == 0 {
			t.Skip("the temporary directory has no block device")
		}
		return families[0].Metric[0].Counter.GetValue()
	}
	file, err := os.Create(filepath.Join(directory, "data"))
	require.NoError(t, err)
	defer file.Close()
	content := make([]byte, 1<<16)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))

	countBefore := getReadCount()
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
	require.Greater(t, getReadCount(), countBefore)
}
