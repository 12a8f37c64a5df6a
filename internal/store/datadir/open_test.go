package datadir

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
)

func newTestConfig(fs vfs.FS, identity *member.IdentityFile) Config {
	return Config{
		Identity: identity, FS: fs, Directory: "/data", MaxLogMemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		OpenEngine: lsm.Open, EngineOptions: storage.Options{MemoryBytes: 2 << 20, MemTableBytes: 1 << 20},
	}
}

func TestOpenWaitsForSpace(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE} {
		t.Run(errno.Error(), func(t *testing.T) { testOpenWaits(t, errno) })
	}
}

func testOpenWaits(t *testing.T, errno syscall.Errno) {
	t.Parallel()
	// Only the first boot writes to the state.
	for pathInfix, bootCount := range map[string]int{"/log/": 2, "TREE-": 1, ".table": 1} {
		t.Run(strings.Trim(pathInfix, "/"), func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				needsSpace := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
				if needsSpace && strings.Contains(op.Path, pathInfix) && isFull.Swap(false) {
					return errno
				}
				return nil
			}))
			node := &wire.Node{Role: wire.NodeRole_NODE_ROLE_STORE, Cell: 1, Address: "store"}
			identity, err := member.OpenIdentity(fs, "/data", node, rand.New(rand.NewPCG(1, 1)))
			require.NoError(t, err)
			incarnation := identity.Get().Incarnation
			config := newTestConfig(fs, identity)

			for range bootCount {
				isFull.Store(true)
				d, err := Open(config, time.UnixMilli(1))
				require.NoError(t, err)
				require.False(t, isFull.Load(), "no operation failed")
				require.True(t, d.Log.HasReached(d.BootPosition))
				require.NoError(t, errors.Join(d.Engine.Close(), d.Log.Close()))
			}
			require.Equal(t, incarnation, identity.Get().Incarnation)
		})
	}
}
