package simulation

import (
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// disk is the file system of one run of a node.
type disk struct {
	memory *vfs.MemFS

	// mutex guards the fields below, because Pebble flushes on a goroutine of its own.
	mutex sync.Mutex
	// syncsUntilCapture counts down, while it is positive and isCounting is set, to the sync that
	// a power loss interrupts.
	syncsUntilCapture int
	isCounting        bool
	// captured is what was durable before that sync.
	captured *vfs.MemFS
}

func (d *disk) getFS() vfs.FS { return errorfs.Wrap(d.memory, errorfs.InjectorFunc(d.countSync)) }

func (d *disk) countSync(operation errorfs.Op) error {
	if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isCounting && d.syncsUntilCapture > 0 {
		if d.syncsUntilCapture--; d.syncsUntilCapture == 0 {
			d.captured = copyDisk(d.memory, false)
		}
	}
	return nil
}

func (d *disk) scheduleCapture(syncCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncsUntilCapture = syncCount
}

// runCounted runs work, and returns the captured image if the scheduled sync was among its own.
func (d *disk) runCounted(work func()) *vfs.MemFS {
	d.setCounting(true)
	work()
	d.setCounting(false)
	return d.captured
}

func (d *disk) setCounting(isCounting bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isCounting = isCounting
}

// copyDisk keeps all unsynced writes or none. For any share between the two, CrashClone picks
// blocks in map order, which a seed would not replay.
func copyDisk(source *vfs.MemFS, keepsUnsynced bool) *vfs.MemFS {
	config := vfs.CrashCloneCfg{}
	if keepsUnsynced {
		config = vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
	}
	return source.CrashClone(config)
}
