package datadir

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
)

const testClusterID uint64 = 0xfedcba9876543210

// bootNewIncarnation replaces the identity file by one of the given cell, and opens and closes the data.
// It returns the path that the new directory has once it is quarantined.
func bootNewIncarnation(t *testing.T, fs vfs.FS, clusterID uint64, cell uint32) (config Config, quarantinePath string) {
	require.NoError(t, fs.RemoveAll("/data/"+member.IdentityFileName))
	node := &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Cell: cell, Address: "store"}
	identity, err := member.OpenIdentity(fs, "/data", node, rand.New(rand.NewPCG(rand.Uint64(), 1)))
	require.NoError(t, err)
	require.NoError(t, identity.Update(func(identity *wire.Identity) *wire.Identity {
		identity.ClusterId = clusterID
		return identity
	}))
	config = newTestConfig(fs, identity)
	d, err := Open(config, time.UnixMilli(1))
	require.NoError(t, err)
	require.NoError(t, errors.Join(d.Engine.Close(), d.Log.Close(), identity.Close()))
	return config, "/data/" + getDataDirectoryName(config) + quarantineSuffix
}

func TestOnlyItsOwnCellRemovesQuarantinedData(t *testing.T) {
	fs := vfs.NewMem()
	_, otherCluster := bootNewIncarnation(t, fs, testClusterID+1, 1)
	_, otherCell := bootNewIncarnation(t, fs, testClusterID, 11)
	_, unknownCell := bootNewIncarnation(t, fs, 0, 1)
	_, ownCell := bootNewIncarnation(t, fs, testClusterID, 1)
	config, _ := bootNewIncarnation(t, fs, testClusterID, 1)
	require.Equal(t, testClusterID, ReadClusterID(fs, ownCell))

	require.NoError(t, RemoveQuarantined(config))
	for directory, clusterID := range map[string]uint64{otherCluster: testClusterID + 1, otherCell: testClusterID, unknownCell: 0} {
		names, err := fs.List(directory)
		require.NoError(t, err)
		require.Subset(t, names, []string{"log", "state"})
		require.Equal(t, clusterID, ReadClusterID(fs, directory))
	}
	names, err := listDataDirectories(config)
	require.NoError(t, err)
	require.NotContains(t, names, fs.PathBase(ownCell))
}

func TestQuarantinedDataWithADivergedReplicaStays(t *testing.T) {
	fs := vfs.NewMem()
	diverged, _ := bootNewIncarnation(t, fs, testClusterID, 1)
	for _, rangeID := range []uint64{7, 8, 7} {
		require.NoError(t, MarkDivergence(diverged, rangeID))
	}
	require.Zero(t, CountQuarantinedDivergences(diverged))

	config, _ := bootNewIncarnation(t, fs, testClusterID, 1)
	require.NoError(t, RemoveQuarantined(config))
	require.Equal(t, 2, CountQuarantinedDivergences(config))
}

func TestInterruptedRemovalOfQuarantinedDataContinues(t *testing.T) {
	fs := vfs.NewMem()
	bootNewIncarnation(t, fs, testClusterID, 1)
	config, _ := bootNewIncarnation(t, fs, testClusterID, 1)
	failingConfig := config
	failingConfig.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll && strings.HasSuffix(op.Path, "/state") {
			return syscall.EIO
		}
		return nil
	}))
	require.ErrorIs(t, RemoveQuarantined(failingConfig), syscall.EIO)

	require.NoError(t, RemoveQuarantined(config))
	names, err := listDataDirectories(config)
	require.NoError(t, err)
	require.Equal(t, []string{getDataDirectoryName(config)}, names)
}
