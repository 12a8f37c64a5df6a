package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/zephyrline/zephyr/internal/store/upgrade"
	"github.com/zephyrline/zephyr/internal/store/worker"

	"github.com/zephyrline/zephyr/internal/storage"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

// disk is what a store recovers at boot.
type disk struct {
	apply.Summary
	engine       storage.Engine
	machine      *apply.StateMachine
	log          *raftlog.Log
	bootPosition *wire.DurableLogPosition
	groups       map[raftlog.GroupID]*raftlog.Recovered
}

// openDisk opens the data of the current incarnation. If that is damaged, it quarantines it and
// starts an empty incarnation, whose replicas the controller rebuilds.
//
// It blocks while disk space or file descriptors are exhausted: an error would only make a
// supervisor restart the process. Nothing else of the store runs yet, so it may sleep.
func openDisk(config Config, wallTime time.Time) (*disk, error) {
	for attempt := 0; ; attempt++ {
		d, err := openOrReplaceIncarnation(config, wallTime)
		if !diskerror.IsExhaustion(err) {
			return d, err
		}
		if attempt == 0 {
			config.Logger.Error("waiting for disk space or file descriptors to open the data", "error", err)
		}
		time.Sleep(worker.ExhaustionRetryDelay)
	}
}

func openOrReplaceIncarnation(config Config, wallTime time.Time) (*disk, error) {
	d, err := openIncarnation(config, wallTime)
	if !isDamage(err) {
		return d, err
	}
	config.Logger.Error("the data is damaged: quarantining it and rejoining under a new ID", "error", err)
	if err := config.Identity.Reset(); err != nil {
		return nil, err
	}
	return openIncarnation(config, wallTime)
}

// openIncarnation opens the state for writing only after it has been checked against the log.
func openIncarnation(config Config, wallTime time.Time) (_ *disk, err error) {
	directory, err := prepareDataDirectory(config)
	if err != nil {
		return nil, err
	}
	stateOptions := storage.Options{
		FS: config.FS, Directory: config.FS.PathJoin(directory, upgrade.StateDirectoryName),
		MemoryBytes: config.EngineBytes, MemTableBytes: config.MemTableBytes,
		Logger: config.Logger, Metrics: config.Metrics,
	}
	if err := upgrade.Convert(config.OpenEngine, stateOptions); err != nil {
		return nil, err
	}
	d, storeID := &disk{}, config.Identity.Get().NodeId
	if d.Summary, err = apply.ReadSummary(config.OpenEngine, stateOptions); err != nil {
		return nil, err
	}
	retention := raftlog.Retention{AppliedIndexes: map[raftlog.GroupID]uint64{}, MaxBytes: config.MaxLogMemoryBytes}
	for _, rangeState := range d.Ranges {
		retention.AppliedIndexes[getGroupID(rangeState.Range, storeID)] = routing.Position(rangeState.AppliedPosition).Index()
	}
	if d.log, d.groups, err = raftlog.Open(config.FS, config.FS.PathJoin(directory, "log"), retention); err != nil {
		return nil, err
	}
	if err := d.checkConsistency(storeID); err != nil {
		return nil, errors.Join(fmt.Errorf("%w in %s: %w", errInconsistentFiles, directory, err), d.log.Close())
	}
	if err = upgrade.RemoveOriginal(config.FS, stateOptions.Directory); err == nil {
		d.engine, err = config.OpenEngine(stateOptions)
	}
	if err != nil {
		return nil, errors.Join(err, d.log.Close())
	}
	if d.machine, err = apply.New(d.engine); err == nil {
		err = d.beginEpoch(wallTime)
	}
	if err != nil {
		return nil, errors.Join(err, d.engine.Close(), d.log.Close())
	}
	return d, nil
}

// beginEpoch also gives a recovery point to a state that is new, or from a release without them.
func (d *disk) beginEpoch(wallTime time.Time) (err error) {
	if d.bootPosition, err = d.log.BeginEpoch(wallTime); err != nil || d.Generation > 0 {
		return err
	}
	if err := d.machine.SetCheckpoint(d.log.ListCheckpointIDs()[0]); err != nil {
		return err
	}
	return d.machine.FlushGeneration()
}

func getGroupID(d *wire.Descriptor, storeID uint32) raftlog.GroupID {
	return raftlog.GroupID{RangeID: d.RangeId, ReplicaID: routing.FindReplicaOnStore(d, storeID).GetId()}
}
