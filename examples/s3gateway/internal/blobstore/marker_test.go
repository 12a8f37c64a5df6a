package blobstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOriginWithoutCreationTimesOutlastsARebootAndChangesWithACopy(t *testing.T) {
	t.Cleanup(func() { statx = unix.Statx })
	statx = func(directoryFD int, path string, flags, mask int, status *unix.Statx_t) error {
		err := unix.Statx(directoryFD, path, flags, mask, status)
		status.Mask &^= unix.STATX_BTIME
		return err
	}
	store := openBoundStore(t)
	origin := store.GetOrigin()
	require.NotEqual(t, store.GetIdentity(), origin, "a reboot changes the identity")
	marker, err := store.CreateMarker("series", 0)
	require.NoError(t, err)
	require.Equal(t, origin, store.GetOrigin())
	require.True(t, store.IsOriginalOf(store.GetIdentity(), marker.Name, time.Now().Add(time.Hour)))
	require.False(t, store.IsOriginalOf(store.GetIdentity(), marker.Name, time.Now().Add(-time.Hour)))

	ownerPath := filepath.Join(store.directory, ownerFileName)
	require.NoError(t, os.Symlink(store.owner, ownerPath+".copy"))
	require.NoError(t, os.Rename(ownerPath+".copy", ownerPath))
	require.NotEqual(t, origin, store.GetOrigin())
}
