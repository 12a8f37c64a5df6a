package store

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/control/splitpolicy"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/datadir"
	"github.com/zephyrline/zephyr/internal/store/replica"
)

const tickInterval = replica.TickInterval

func countTicks(duration time.Duration) int { return max(1, int(duration/tickInterval)) }

// maxAbsenceDelay is the window that docs/guarantees.md states, which a longer Config.DeadTimeout must not widen.
const maxAbsenceDelay = 5 * time.Second

// Config configures a store. A zero value means the default.
type Config struct {
	Node     *wire.Node
	Identity *member.IdentityFile
	FS       vfs.FS
	// OpenEngine defaults to lsm.Open.
	OpenEngine storage.OpenFunc
	// Directory holds one subdirectory per incarnation.
	Directory     string
	JoinAddresses []string
	// ClusterID is that of member.LinkConfig.
	ClusterID uint64

	// MemoryBytes is that of the whole node. See GetHeapBytes.
	MemoryBytes int64
	// EngineBytes is the part of MemoryBytes that the storage engine may use. The default is half.
	EngineBytes int64
	// OnBorrow, unless it is nil, is told on a worker how much of EngineBytes the Go heap may use now.
	OnBorrow func(borrowedBytes int64)
	// MemTableBytes is that of storage.Options.
	MemTableBytes int64
	// CPUCount is that of the node. It bounds the work for outgoing snapshots.
	CPUCount int
	// GetStealPercent, unless it is nil, returns how much of those CPUs the host of a virtual machine takes.
	GetStealPercent func() int
	// WorkerCount bounds the concurrent reads, which mostly wait for the disk, and separately the
	// concurrent apply batches.
	WorkerCount int
	// AppliesOnLoop applies writes on the loop while that needs no wait, which saves two hand-offs between threads. It is
	// for a store that hosts a cache. The loop of any other store answers all reads, which would wait for each job.
	// journal/apply-on-the-loop.md has the measurements.
	AppliesOnLoop bool
	// MaxRangeBytes is the size on disk at which a range splits.
	MaxRangeBytes     uint64
	DisableLoadSplits bool
	// CheckpointBytes is the most that the log grows between two checkpoints.
	CheckpointBytes int
	// MaxLogMemoryBytes bounds the applied entries that are kept for lagging replicas.
	MaxLogMemoryBytes int
	// SnapshotChunkBytes is the size of the messages that carry a snapshot.
	SnapshotChunkBytes int
	// BackupPartBytes is the size of the files of a backup.
	BackupPartBytes int
	// OpenBackupRepository defaults to repository.Open.
	OpenBackupRepository repository.OpenFunc
	// NewRestorer is called once. findLedRange runs on the loop, and rangeID is 0 unless the store leads the range of the
	// user key. If NewRestorer is nil, the store loads no backup by itself.
	NewRestorer func(findLedRange func(key []byte) (rangeID uint64, self *wire.Member)) Restorer
	// DeadTimeout is how long a replica that waits for evidence may keep the store from being ready.
	DeadTimeout time.Duration
	// AbsenceDelay is the silence after which a leader records a voter as absent, so that later
	// restarts do not wait for it. The default is maxAbsenceDelay, or a sixth of DeadTimeout if that is less.
	AbsenceDelay time.Duration

	StartController systemrange.StartFunc
	// OnFatal is called at most once. The store then does nothing more, and must be closed.
	OnFatal func(err error)
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

func (c Config) applyDefaults() Config {
	c.MemoryBytes = cmp.Or(c.MemoryBytes, 1<<30)
	c.EngineBytes = cmp.Or(c.EngineBytes, c.MemoryBytes/2)
	c.MemTableBytes = cmp.Or(c.MemTableBytes, getMemTableBytes(c.EngineBytes))
	c.CPUCount = cmp.Or(c.CPUCount, 8)
	c.WorkerCount = cmp.Or(c.WorkerCount, 32)
	c.MaxRangeBytes = cmp.Or(c.MaxRangeBytes, splitpolicy.DefaultMaxRangeBytes)
	c.CheckpointBytes = cmp.Or(c.CheckpointBytes, min(4*int(c.MemTableBytes), 512<<20))
	c.MaxLogMemoryBytes = cmp.Or(c.MaxLogMemoryBytes, int(getMaxLogBytes(c.MemoryBytes)))
	c.SnapshotChunkBytes = cmp.Or(c.SnapshotChunkBytes, 256<<10)
	c.BackupPartBytes = cmp.Or(c.BackupPartBytes, int(getBackupPartBytes(c.MemoryBytes)))
	c.DeadTimeout = cmp.Or(c.DeadTimeout, member.DefaultDeadTimeout)
	c.AbsenceDelay = cmp.Or(c.AbsenceDelay, min(maxAbsenceDelay, c.DeadTimeout/6))
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.OpenBackupRepository == nil {
		c.OpenBackupRepository = repository.Open
	}
	if c.OpenEngine == nil {
		c.OpenEngine = lsm.Open
	}
	if c.FS == nil {
		c.FS = vfs.Default
	}
	return c
}

func (c Config) getDataConfig() datadir.Config {
	return datadir.Config{
		Identity: c.Identity, FS: c.FS, Directory: c.Directory, Logger: c.Logger, MaxLogMemoryBytes: c.MaxLogMemoryBytes,
		OpenEngine: c.OpenEngine, EngineOptions: storage.Options{MemoryBytes: c.EngineBytes, MemTableBytes: c.MemTableBytes, Metrics: c.Metrics},
	}
}
