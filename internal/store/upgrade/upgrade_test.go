package upgrade

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
)

const (
	storeDirectory = "/data/data-0123456789abcdef"
	stateDirectory = storeDirectory + "/state"
)

func newOptions(fs vfs.FS) storage.Options {
	return storage.Options{FS: fs, Directory: stateDirectory, IsDeterministic: true, Logger: slog.New(slog.DiscardHandler)}
}

// writeFormat1 returns a disk with a database whose files overwrite and delete each other's keys.
func writeFormat1(t *testing.T) (fs *vfs.MemFS, expected map[string]string) {
	fs, expected = vfs.NewCrashableMem(), map[string]string{}
	options := &pebble.Options{
		FS: fs, DisableWAL: true, DisableAutomaticCompactions: true, FormatMajorVersion: pebble.FormatFlushableIngestExcises,
		Logger: pebbleLogger{slog.New(slog.DiscardHandler)},
	}
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := pebble.Open(stateDirectory, options)
	require.NoError(t, err)
	for round := range 3 {
		for index := round; index < 300; index += 1 + round {
			key := fmt.Sprintf("%s%04d", []string{"\x00a", "\x01\x00\x00\x00\x01", "bucket\x00"}[index/100], index)
			if delete(expected, key); index%7 == round {
				require.NoError(t, db.Delete([]byte(key), pebble.NoSync))
				continue
			}
			expected[key] = strings.Repeat(fmt.Sprint(round), index%50)
			require.NoError(t, db.Set([]byte(key), []byte(expected[key]), pebble.NoSync))
		}
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Close())
	return fs, expected
}

func runUpgrade(fs vfs.FS) error {
	if err := Convert(lsm.Open, newOptions(fs)); err != nil {
		return err
	}
	return RemoveOriginal(fs, stateDirectory)
}

// requireUpgraded checks what would survive a power loss.
func requireUpgraded(t *testing.T, fs *vfs.MemFS, expected map[string]string) {
	t.Helper()
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	names, err := fs.List(storeDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{StateDirectoryName}, names)
	engine, err := lsm.Open(newOptions(fs))
	require.NoError(t, err)
	view, err := engine.NewView(storage.AllKeys)
	require.NoError(t, err)
	actual := map[string]string{}
	require.NoError(t, storage.VisitSpan(view, storage.AllKeys, func(key, value []byte) bool {
		actual[string(key)] = string(value)
		return true
	}))
	view.Close()
	require.NoError(t, engine.Close())
	require.Equal(t, expected, actual)
}

func TestPowerLossAtEveryFileOperationLosesNothing(t *testing.T) {
	fs, expected := writeFormat1(t)
	random := rand.New(rand.NewPCG(1, 1))
	var images []*vfs.MemFS
	require.NoError(t, runUpgrade(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 50, 100} {
				images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	}))))
	require.Greater(t, len(images), 50)
	for _, image := range append(images, fs) {
		require.NoError(t, runUpgrade(image))
		requireUpgraded(t, image, expected)
	}
}

func TestFailureAtEveryFileOperationIsNoDamage(t *testing.T) {
	original, expected := writeFormat1(t)
	for failingIndex, hasFailed := int64(0), true; hasFailed; failingIndex++ {
		fs := original.CrashClone(vfs.CrashCloneCfg{})
		var operationCount atomic.Int64
		err := runUpgrade(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileClose {
				if operationCount.Add(1)-1 == failingIndex {
					return syscall.ENOSPC
				}
			}
			return nil
		})))
		hasFailed = operationCount.Load() > failingIndex
		require.NotErrorIs(t, err, storage.ErrCorrupt, "operation %d", failingIndex)
		require.NoError(t, runUpgrade(fs))
		require.NoError(t, syncParent(fs, stateDirectory))
		requireUpgraded(t, fs, expected)
	}
}

func TestDamagedDatabaseIsKept(t *testing.T) {
	original, _ := writeFormat1(t)
	names, err := original.List(stateDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		fs := original.CrashClone(vfs.CrashCloneCfg{})
		file, err := fs.OpenReadWrite(fs.PathJoin(stateDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 20)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		before := fs.String()
		require.ErrorIs(t, runUpgrade(fs), storage.ErrCorrupt)
		require.Equal(t, before, fs.String())
	}
}

type limitedFS struct {
	vfs.FS
	availableBytes uint64
}

func (fs limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.availableBytes}, nil
}

func TestCheckSpaceSaysHowMuchIsMissing(t *testing.T) {
	fs, _ := writeFormat1(t)
	before := fs.String()
	require.ErrorContains(t, CheckSpace(limitedFS{fs, 10 << 20}, "/data"), "needs 65 MiB of free disk space, and there are 10 MiB: free 55 MiB")
	require.Equal(t, before, fs.String())
	require.NoError(t, CheckSpace(limitedFS{fs, 65 << 20}, "/data"))
	require.NoError(t, CheckSpace(limitedFS{fs, 0}, "/missing"))
	require.NoError(t, runUpgrade(fs))
	require.NoError(t, CheckSpace(limitedFS{fs, 0}, "/data"))
}

// Each record fills just over half of a block of the current format, and so takes a whole one.
func TestCheckSpaceCoversAConversionThatGrows(t *testing.T) {
	fs, random, value := vfs.NewCrashableMem(), rand.NewChaCha8([32]byte{}), make([]byte, 2100)
	db, err := pebble.Open(stateDirectory, &pebble.Options{FS: fs, DisableWAL: true, Logger: pebbleLogger{slog.New(slog.DiscardHandler)}})
	require.NoError(t, err)
	for index := range 5000 {
		_, _ = random.Read(value) // It cannot fail.
		require.NoError(t, db.Set(fmt.Appendf(nil, "bucket\x00%04d", index), value, pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())
	converted := fs.CrashClone(vfs.CrashCloneCfg{})
	options := newOptions(converted)
	options.IsDeterministic = false // for files of the real size
	require.NoError(t, Convert(lsm.Open, options))
	convertedBytes, err := measureFiles(converted, stateDirectory)
	require.NoError(t, err)
	require.ErrorContains(t, CheckSpace(limitedFS{fs, convertedBytes + spareBytes - 1}, "/data"), "nothing was changed")
	require.NoError(t, CheckSpace(limitedFS{fs, convertedBytes*11/10 + spareBytes}, "/data"))
}
