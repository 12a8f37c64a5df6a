// Package datadir opens the log and the state of a store, and checks that they belong together.
//
// Each incarnation of a store has a directory of its own. Data that is damaged, or older than the rest,
// is quarantined, and the store rejoins its cluster empty under a new ID.
package datadir

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/control/member"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/diskerror"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/layout"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/replica"
	"github.com/zephyrline/zephyr/internal/store/upgrade"
	"github.com/zephyrline/zephyr/internal/store/worker"
)

// Config locates the data of a store. All fields are required.
type Config struct {
	Identity *member.IdentityFile
	FS       vfs.FS
	// Directory holds one subdirectory per incarnation.
	Directory  string
	OpenEngine storage.OpenFunc
	// EngineOptions needs no FS, Directory or Logger.
	EngineOptions storage.Options
	// MaxLogMemoryBytes bounds the applied entries in Data.Groups, and separately the loaded ones that are committed.
	MaxLogMemoryBytes int
	Logger            *slog.Logger
}

// Data is what a store recovers at boot. The caller closes Engine and Log.
type Data struct {
	apply.Summary
	Engine  storage.Engine
	Machine *apply.StateMachine
	Log     *raftlog.Log
	// BootPosition is that of Log after it has recorded this boot.
	BootPosition *wire.DurableLogPosition
	Groups       map[raftlog.GroupID]*raftlog.Recovered
	// HasQuarantinedData means that Config.Directory also has the data of an earlier incarnation.
	HasQuarantinedData bool
}

// Open opens the data of the current incarnation. If that is damaged, it quarantines it and
// starts an empty incarnation, whose replicas the controller rebuilds.
//
// It blocks while disk space or file descriptors are exhausted: an error would only make a
// supervisor restart the process. Nothing else of the store runs yet, so it may sleep.
func Open(config Config, wallTime time.Time) (*Data, error) {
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

func openOrReplaceIncarnation(config Config, wallTime time.Time) (*Data, error) {
	d, err := openIncarnation(config, wallTime)
	if !IsDamage(err) {
		return d, err
	}
	config.Logger.Error("the data is damaged: quarantining it and rejoining under a new ID", "error", err)
	if err := config.Identity.Reset(); err != nil {
		return nil, err
	}
	return openIncarnation(config, wallTime)
}

// openIncarnation opens the state for writing only after it has been checked against the log.
func openIncarnation(config Config, wallTime time.Time) (_ *Data, err error) {
	directory, hasQuarantinedData, err := prepareDataDirectory(config)
	if err != nil {
		return nil, err
	}
	stateOptions := config.EngineOptions
	stateOptions.FS, stateOptions.Logger, stateOptions.Zones = config.FS, config.Logger, layout.Zones
	stateOptions.Directory = config.FS.PathJoin(directory, upgrade.StateDirectoryName)
	if err := upgrade.Convert(config.OpenEngine, stateOptions); err != nil {
		return nil, err
	}
	d, storeID := &Data{HasQuarantinedData: hasQuarantinedData}, config.Identity.Get().NodeId
	if d.Summary, err = apply.ReadSummary(config.OpenEngine, stateOptions); err != nil {
		return nil, err
	}
	retention := raftlog.Retention{AppliedIndexes: map[raftlog.GroupID]uint64{}, MaxBytes: config.MaxLogMemoryBytes, IsPinned: replica.IsAdminEntry}
	for _, rangeState := range d.Ranges {
		retention.AppliedIndexes[raftlog.GetGroupID(rangeState.Range, storeID)] = routing.Position(rangeState.AppliedPosition).Index()
	}
	if d.Log, d.Groups, err = raftlog.Open(config.FS, config.FS.PathJoin(directory, "log"), retention); err != nil {
		return nil, err
	}
	if err := d.checkConsistency(storeID); err != nil {
		return nil, errors.Join(fmt.Errorf("%w in %s: %w", errInconsistentFiles, directory, err), d.Log.Close())
	}
	if err = upgrade.RemoveOriginal(config.FS, stateOptions.Directory); err == nil {
		d.Engine, err = config.OpenEngine(stateOptions)
	}
	if err != nil {
		return nil, errors.Join(err, d.Log.Close())
	}
	if d.Machine, err = apply.New(d.Engine); err == nil {
		err = d.beginEpoch(wallTime)
	}
	if err != nil {
		return nil, errors.Join(err, d.Engine.Close(), d.Log.Close())
	}
	return d, nil
}

// beginEpoch also gives a recovery point to a state that is new, or from a release without them.
func (d *Data) beginEpoch(wallTime time.Time) (err error) {
	if d.BootPosition, err = d.Log.BeginEpoch(wallTime); err != nil || d.Generation > 0 {
		return err
	}
	if err := d.Machine.SetCheckpoint(d.Log.ListCheckpointIDs()[0]); err != nil {
		return err
	}
	return d.Machine.FlushGeneration()
}
