package store

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/state"
)

const dataDirectoryPrefix = "data-"

var errStateBehindLog = errors.New("the state machine is older than the start of its log")

// disk is what a store recovers at boot.
type disk struct {
	engine     *state.Engine
	log        *raftlog.Log
	bootMark   *wire.Mark
	ranges     []*wire.RangeState
	tombstones map[uint64]uint32
	groups     map[raftlog.GroupID]*raftlog.Recovered
}

// openDisk opens the data of the current incarnation. If that is damaged, it quarantines it and
// starts an empty incarnation, whose replicas the controller rebuilds.
func openDisk(config Config, wallTime time.Time) (*disk, error) {
	d, err := openIncarnationWhenWritable(config, wallTime)
	if !errors.Is(err, raftlog.ErrCorrupt) && !errors.Is(err, errStateBehindLog) && !state.IsCorruptionError(err) {
		return d, err
	}
	config.Logger.Error("the data is damaged: quarantining it and rejoining under a new ID", "error", err)
	if err := config.Identity.Reset(); err != nil {
		return nil, err
	}
	return openIncarnationWhenWritable(config, wallTime)
}

// openIncarnationWhenWritable blocks while the disk is full: an error would only make a supervisor
// restart the process. Nothing else of the store runs yet, so it may sleep.
func openIncarnationWhenWritable(config Config, wallTime time.Time) (*disk, error) {
	for attempt := 0; ; attempt++ {
		d, err := openIncarnation(config, wallTime)
		if !errors.Is(err, syscall.ENOSPC) {
			return d, err
		}
		if attempt == 0 {
			config.Logger.Error("the disk is full: waiting for free space to open the data", "error", err)
		}
		time.Sleep(diskFullRetryDelay)
	}
}

func openIncarnation(config Config, wallTime time.Time) (_ *disk, err error) {
	fs := config.FS
	directory := fs.PathJoin(config.Directory, getDataDirectoryName(config))
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	parent, err := fs.OpenDir(config.Directory)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
		return nil, err
	}

	d := &disk{}
	d.engine, err = state.Open(state.Options{
		FS: fs, Directory: fs.PathJoin(directory, "state"),
		CacheBytes: config.MemoryBytes / 2, PageCacheBytes: config.MemoryBytes, MemTableBytes: config.getMemTableBytes(),
		MaxRequestBytes: getMaxRecordBytes(config.MemoryBytes), IsDeterministic: config.IsDeterministic, Logger: config.Logger, Metrics: config.Metrics,
	})
	if err != nil {
		return nil, err
	}
	if err := d.load(config, fs.PathJoin(directory, "log"), wallTime); err != nil {
		return nil, errors.Join(err, d.engine.Close())
	}
	return d, nil
}

// load reads the state machine before the log, so that it need not keep all applied entries.
func (d *disk) load(config Config, logDirectory string, wallTime time.Time) (err error) {
	if d.ranges, d.tombstones, err = d.engine.Load(); err != nil {
		return err
	}
	storeID := config.Identity.Get().NodeId
	retention := raftlog.Retention{AppliedIndexes: map[raftlog.GroupID]uint64{}, MaxBytes: config.MaxLogMemoryBytes}
	for _, rangeState := range d.ranges {
		retention.AppliedIndexes[getGroupID(rangeState.Range, storeID)] = routing.Position(rangeState.AppliedPosition).Index()
	}
	if d.log, d.groups, err = raftlog.Open(config.FS, logDirectory, retention); err != nil {
		return err
	}
	if err := d.resumeLog(storeID, wallTime); err != nil {
		return errors.Join(err, d.log.Close())
	}
	return nil
}

func (d *disk) resumeLog(storeID uint32, wallTime time.Time) (err error) {
	for _, rangeState := range d.ranges {
		applied := routing.Position(rangeState.AppliedPosition)
		if group := d.groups[getGroupID(rangeState.Range, storeID)]; group != nil && applied.Index() < group.Base.Index() {
			return fmt.Errorf("%w: range %d has applied %s, and its log starts after %s",
				errStateBehindLog, rangeState.Range.RangeId, applied, group.Base)
		}
	}
	d.bootMark, err = d.log.BeginEpoch(wallTime)
	return err
}

func getDataDirectoryName(config Config) string {
	return fmt.Sprintf("%s%016x", dataDirectoryPrefix, config.Identity.Get().Incarnation)
}

func getGroupID(d *wire.Descriptor, storeID uint32) raftlog.GroupID {
	return raftlog.GroupID{RangeID: d.RangeId, ReplicaID: routing.FindReplicaOnStore(d, storeID).GetId()}
}

// removeQuarantinedData deletes the data directories of earlier incarnations.
func (s *Store) removeQuarantinedData() {
	fs, current := s.config.FS, getDataDirectoryName(s.config)
	s.runOnWorker(func() error {
		names, err := fs.List(s.config.Directory)
		for _, name := range names {
			if strings.HasPrefix(name, dataDirectoryPrefix) && name != current {
				s.logger.Info("removing quarantined data, whose replicas have been replaced", "directory", name)
				err = errors.Join(err, fs.RemoveAll(fs.PathJoin(s.config.Directory, name)))
			}
		}
		return err
	}, func(err error) {
		if err != nil {
			s.logger.Warn("removing quarantined data failed", "error", err)
		}
	})
}
