// Package salvage turns the disks of stopped stores into a backup, without their cluster.
//
// Each exported span equals the state of its range at one committed position:
//
//  1. [rangeLog] pools the entries of a range from all disks, and decides which of them are committed.
//  2. Every readable replica applies those that follow its state, through apply.Batch.Apply, and stops at the
//     first one that is missing or fails.
//  3. Each key comes from the newest replica that can read it, or from the previous backup if that is newer.
//     Two states are never merged.
//  4. Every other readable write goes to a separate file. See [Salvage.WriteUnproven].
//
// A span is current, and its parts are complete, only if the disks of all its voters have whole logs. A majority
// proves nothing, because one of its disks may be an old copy. journal/exact-salvage.md has the alternatives.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/layout"
)

// Config configures [Open].
type Config struct {
	FS vfs.FS
	// Paths are data directories of stores, or their subdirectories for single incarnations. They are only read.
	Paths []string
	// ClusterID, unless it is 0, is the operator's word for data that does not name its cluster.
	ClusterID uint64
	// TemporaryDirectory is empty, and the caller deletes it after Close.
	TemporaryDirectory string
	// LinkFile makes a table file visible in TemporaryDirectory.
	LinkFile func(oldPath, newPath string) error
	// EngineMemoryBytes is used once for each disk. A part has a quarter of it.
	EngineMemoryBytes int64
	OpenRepository    repository.OpenFunc
	// Logger gets a warning for all damage.
	Logger *slog.Logger
}

// Salvage is the source of a backup. ListRanges and ExportPart are safe for concurrent use.
type Salvage struct {
	config Config
	disks  []*disk
	// logs is indexed by range ID.
	logs map[uint64]*rangeLog
	// wholeDisks has, by store ID, the disks whose logs show everything that their stores have acknowledged.
	wholeDisks map[uint32]*disk
	// copies has the replicas of user ranges on all disks.
	copies []*rangeCopy
	// selections are disjoint, and in key order.
	selections []selection
}

// Open replays the logs, and selects a replica for each span.
func Open(ctx context.Context, config Config) (*Salvage, error) {
	s := &Salvage{config: config, logs: map[uint64]*rangeLog{}, wholeDisks: map[uint32]*disk{}}
	if err := s.load(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Salvage) load(ctx context.Context) (err error) {
	if s.disks, s.config.ClusterID, err = findDisks(s.config); err != nil {
		return err
	}
	for index, d := range s.disks {
		if err := errors.Join(d.open(s.config, fmt.Sprint("disk-", index)), context.Cause(ctx)); err != nil {
			return fmt.Errorf("read %s: %w", d.path, err)
		}
		s.addLogs(d)
	}
	s.findWholeDisks()
	for _, d := range s.disks {
		if err := s.replayDisk(ctx, d); err != nil {
			return fmt.Errorf("replay %s: %w", d.path, err)
		}
	}
	return s.selectCopies(ctx)
}

func (s *Salvage) findWholeDisks() {
	for _, d := range s.disks {
		storeID := d.identity.GetNodeId()
		for _, peer := range s.disks {
			if d.damage == nil && d.log.IsOlderThanSeenBy(peer.log, storeID) {
				d.damage = fmt.Errorf("the log is old or has lost its end: %s has seen later writes of store %d", peer.path, storeID)
			}
		}
		if d.damage != nil {
			s.config.Logger.Warn("a disk is damaged", "directory", d.path, "error", d.damage)
		} else if storeID != 0 {
			s.wholeDisks[storeID] = d
		}
	}
}

// Close releases the disks.
func (s *Salvage) Close() (err error) {
	for _, d := range s.disks {
		err = errors.Join(err, d.close())
	}
	return err
}

// getEngineOptions returns the options of an engine in a subdirectory of TemporaryDirectory.
func (c Config) getEngineOptions(directory string) storage.Options {
	return storage.Options{
		Zones: layout.Zones,
		FS:    &zeroFillingFS{FS: c.FS}, Directory: directory, MemoryBytes: c.EngineMemoryBytes, DisableMerges: true, FailsOnExhaustion: true, Logger: c.Logger,
	}
}
