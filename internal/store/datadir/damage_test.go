package datadir

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
)

const testStoreID = 7

func openTestConfig(fileSystem vfs.FS) (Config, error) {
	node := &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Cell: 1, Address: "store"}
	identity, err := member.OpenIdentity(fileSystem, "/data", node, rand.New(rand.NewPCG(1, 1)))
	config := newTestConfig(fileSystem, identity)
	config.EngineOptions.IsDeterministic = true
	return config, err
}

// bootOnce opens and closes the data in fileSystem, without a retry, and returns the store's ID.
func bootOnce(fileSystem vfs.FS) (storeID uint32, err error) {
	config, err := openTestConfig(fileSystem)
	if err != nil {
		return 0, err
	}
	d, err := openOrReplaceIncarnation(config, time.UnixMilli(1))
	if err == nil {
		err = errors.Join(d.Engine.Close(), d.Log.Close())
	}
	return config.Identity.Get().NodeId, errors.Join(err, config.Identity.Close())
}

// newTestImage returns the disk of a store that has an ID.
func newTestImage(t *testing.T) *vfs.MemFS {
	image := vfs.NewCrashableMem()
	_, err := bootOnce(image)
	require.NoError(t, err)
	config, err := openTestConfig(image)
	require.NoError(t, err)
	identity := proto.CloneOf(config.Identity.Get())
	identity.NodeId = testStoreID
	require.NoError(t, errors.Join(config.Identity.Save(identity), config.Identity.Close()))
	return image
}

// TestAccessFailureIsNoDamage fails each file operation of a boot in turn.
func TestAccessFailureIsNoDamage(t *testing.T) {
	original := newTestImage(t)
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOSPC, syscall.EDQUOT, syscall.EACCES, syscall.EIO} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			for failingNumber := int64(1); ; failingNumber++ {
				var operationCount atomic.Int64
				image := original.CrashClone(vfs.CrashCloneCfg{})
				_, err := bootOnce(errorfs.Wrap(image, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if operationCount.Add(1) == failingNumber {
						return &fs.PathError{Op: "access", Path: op.Path, Err: errno}
					}
					return nil
				})))
				if err != nil {
					require.Equal(t, diskerror.IsExhaustion(errno), diskerror.IsExhaustion(err), "operation %d: %v", failingNumber, err)
				}
				storeID, nextErr := bootOnce(image.CrashClone(vfs.CrashCloneCfg{}))
				require.NoError(t, nextErr)
				require.EqualValues(t, testStoreID, storeID, "operation %d: %v", failingNumber, err)
				if operationCount.Load() < failingNumber {
					require.Greater(t, failingNumber, int64(40))
					return
				}
			}
		})
	}
}

// TestPowerLossInFirstBootIsNoDamage boots what is durable before each file operation.
func TestPowerLossInFirstBootIsNoDamage(t *testing.T) {
	disk, images := vfs.NewCrashableMem(), make(chan *vfs.MemFS, 1000)
	_, err := bootOnce(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		images <- disk.CrashClone(vfs.CrashCloneCfg{})
		return nil
	})))
	require.NoError(t, err)
	require.NotEmpty(t, images)
	for len(images) > 0 {
		config, err := openTestConfig(<-images)
		require.NoError(t, err)
		d, err := openIncarnation(config, time.UnixMilli(1))
		require.NoError(t, err)
		require.NoError(t, errors.Join(d.Engine.Close(), d.Log.Close()))
	}
}
