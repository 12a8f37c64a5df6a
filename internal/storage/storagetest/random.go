package storagetest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/zephyrline/zephyr/internal/storage"
)

var (
	firstSeed = flag.Uint64("engine-seed", 1, "first seed of the storage engine's random tests")
	seedCount = flag.Uint64("engine-seeds", 12, "number of seeds of the storage engine's random tests; those with file faults take a sixth")
)

func runSeeds(t *testing.T, count uint64, test func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+max(count, 1); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { test(t, seed) })
	}
}

// crashableFS keeps a crash out of MemFS.Link, which takes a read lock twice and would deadlock.
type crashableFS struct {
	*vfs.MemFS
	linkMutex sync.Mutex
}

func newCrashableFS() *crashableFS { return &crashableFS{MemFS: vfs.NewCrashableMem()} }

func (fs *crashableFS) Link(oldName, newName string) error {
	fs.linkMutex.Lock()
	defer fs.linkMutex.Unlock()
	return fs.MemFS.Link(oldName, newName)
}

// cloneAfterCrash keeps none, half or all of the unsynced data.
func (fs *crashableFS) cloneAfterCrash(seed uint64) *crashableFS {
	fs.linkMutex.Lock()
	defer fs.linkMutex.Unlock()
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * int(seed%3), RNG: rand.New(rand.NewPCG(seed, 0))}
	return &crashableFS{MemFS: fs.CrashClone(config)}
}

// testRandomOperations runs a third of its seeds each without background work, with it, and with it
// on the real file system, where a crash is a Close.
func (s suite) testRandomOperations(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, seed uint64) {
		d := newDriver(t, seed, []int{30, 500, 3000, 3000}[seed%4])
		options := storage.Options{FS: newCrashableFS(), Directory: directory, IsDeterministic: seed%3 == 0}
		if seed%3 == 2 {
			options.FS, options.Directory = vfs.Default, t.TempDir()
		}
		for range 3 {
			options.MemTableBytes, options.MemoryBytes = 32<<10<<d.IntN(5), 2<<20<<d.IntN(6)
			d.continueAfterCrash(s.mustOpen(t, options))
			for range 150 {
				d.runChange()
				d.runRead()
			}
			if fs, isInMemory := options.FS.(*crashableFS); isInMemory {
				options.FS = fs.cloneAfterCrash(d.Uint64())
			}
			d.closeViews()
			d.engine.mustClose()
		}
		d.continueAfterCrash(s.mustOpen(t, options))
	})
}

// testPowerLoss crashes before each operation that changes a file, in two lives of an engine. Each
// image must open read-only and writable to the same valid state.
func (s suite) testPowerLoss(t *testing.T) {
	type image struct {
		fs      vfs.FS
		durable progress
		context string
	}
	runSeeds(t, *seedCount/6, func(t *testing.T, seed uint64) {
		d, fs := newDriver(t, seed, 300), newCrashableFS()
		for range 2 {
			var mutex sync.Mutex
			var images []image
			d.continueAfterCrash(s.mustOpen(t, newMemoryOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if mutex.Lock(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					context := fmt.Sprintf("crash %d, before operation %v on %s", len(images), op.Kind, op.Path)
					durable := *d.durable.Load()
					images = append(images, image{fs.cloneAfterCrash(uint64(len(images))), durable, context})
				}
				mutex.Unlock()
				return nil
			})))))
			for range 40 {
				d.runChange()
				d.runRead()
			}
			d.closeViews()
			d.engine.mustClose()
			for _, image := range images {
				options, seen := newMemoryOptions(image.fs), progress{}
				options.IsReadOnly = true
				if engine, err := s.open(options); err == nil {
					seen = d.checkRecovery(engine, image.durable, image.context)
					require.NoError(t, engine.Close())
				} else {
					require.ErrorIs(t, err, storage.ErrNotExist, image.context)
				}
				engine, err := s.open(newMemoryOptions(image.fs))
				require.NoError(t, err, image.context)
				require.Equal(t, seen, d.checkRecovery(engine, image.durable, image.context), image.context)
				require.NoError(t, engine.Close())
			}
			fs = fs.cloneAfterCrash(seed)
		}
	})
}

// testExhaustion fails some of the operations that take disk space. Nothing may be lost or count as damage.
func (s suite) testExhaustion(t *testing.T) {
	runSeeds(t, *seedCount/6, func(t *testing.T, seed uint64) {
		d, fs := newDriver(t, seed, 300), newCrashableFS()
		var operationCount, failureCount atomic.Uint64
		injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			takesSpace := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
			// The gaps between failures grow, so that work of any size succeeds in the end.
			if !takesSpace || operationCount.Add(1) <= seed%5+3*failureCount.Load() {
				return nil
			}
			operationCount.Store(0)
			failureCount.Add(1)
			return syscall.ENOSPC
		})}
		d.continueAfterCrash(s.mustOpen(t, newMemoryOptions(errorfs.Wrap(fs, injector))))
		injector.On()
		for failureCount.Load() < 10 {
			d.runChange()
			d.runRead()
		}
		d.closeViews()
		d.flush()
		require.Empty(t, d.engine.GetStatus().DamagedSpans)
		d.continueAfterCrash(s.mustOpen(t, newMemoryOptions(fs.cloneAfterCrash(0))))
	})
}
