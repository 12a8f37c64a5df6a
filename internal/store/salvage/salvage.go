// Package salvage reads the replicas of a stopped store, without its cluster, as the source of a backup.
//
// It applies each logged write whose outcome is known, and no other. A span that may lack a write is marked
// in the backup, until another disk proves to have everything that had reached this one.
package salvage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/backup/repository"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/upgrade"
)

// ErrNoReplica means that a store has nothing to salvage.
var ErrNoReplica = errors.New("the store has no replica of a user range")

// Config configures [Open].
type Config struct {
	FS vfs.FS
	// Directory has the log and the state of one incarnation, which Open changes. See [NewWorkingCopy].
	Directory string
	// ClusterID is 0 if it is unknown.
	ClusterID uint64
	// CopyDamage, unless it is nil, says why any file in Directory may lack its end.
	CopyDamage error
	// MemoryBytes is that of the storage engine. A part has an eighth of it.
	MemoryBytes    int64
	OpenRepository repository.OpenFunc
	// Logger gets a warning for everything that damage keeps from being read.
	Logger *slog.Logger
}

// Disk is the state of a store after all entries of its log. It is safe for concurrent use.
type Disk struct {
	config Config
	engine storage.Engine
	// copies are in key order.
	copies []*rangeCopy
	// writes has the last write of each key that the log has changed, in key order.
	writes []*zephyrv1.LoggedWrite
	// storedPositions has the applied records of a disk without descriptors.
	storedPositions []*zephyrv1.RangePosition
	// committedPositions has the last committed position of each term in the logs of such a disk.
	committedPositions []*zephyrv1.RangePosition
	// commitIndexes has those of the replayed logs, by range ID.
	commitIndexes map[uint64]uint64
	// installedUploads has the imports whose files the replay has installed. Their objects are not in writes.
	installedUploads []*wire.Import
}

// Open replays the log.
func Open(ctx context.Context, config Config) (*Disk, error) {
	options := storage.Options{
		FS: &zeroFillingFS{FS: config.FS}, Directory: config.FS.PathJoin(config.Directory, upgrade.StateDirectoryName), MemoryBytes: config.MemoryBytes, DisableMerges: true,
		FailsOnExhaustion: true, Logger: config.Logger,
	}
	if err := upgrade.Convert(lsm.Open, options); err != nil {
		return nil, err
	}
	engine, err := lsm.Open(options)
	if err != nil {
		return nil, err
	}
	d := &Disk{config: config, engine: engine, commitIndexes: map[uint64]uint64{}}
	if err := d.load(ctx); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return d, nil
}

func (d *Disk) load(ctx context.Context) error {
	machine, summary, damage := apply.NewForSalvage(d.engine)
	if damage != nil && !errors.Is(damage, storage.ErrCorrupt) {
		return damage
	}
	lacksTombstones := damage != nil // It may also be that of the recovery point.
	log, err := raftlog.ReadIntact(d.config.FS, d.config.FS.PathJoin(d.config.Directory, "log"))
	if err != nil {
		return err
	}
	r := &replayer{engine: d.engine, machine: machine, logger: d.config.Logger, groups: log.Groups, copies: map[uint64]*rangeCopy{}, keys: map[string]*loggedKey{}}
	r.commitIndexes = d.commitIndexes
	if err := r.replayLog(ctx, summary); err != nil {
		return err
	}
	if damage = cmp.Or(damage, d.config.CopyDamage, checkLog(log, summary.RecoveryPoint)); damage != nil {
		d.config.Logger.Warn("any range may lack writes", "error", damage)
		if len(r.copies) == 0 {
			if err := r.addEstimatedCopies(log.HasLostFrames); err != nil {
				return err
			}
			summary.Tombstones, lacksTombstones = r.estimate.Tombstones, r.estimate.LacksTombstones
		}
		for _, c := range r.copies {
			if c.markIncomplete(); !c.hasLastEntry || d.config.CopyDamage != nil {
				c.markEndUnknown()
			}
		}
		// These include the ranges that only a lost split would have created. Their writes count as later than a
		// descriptor, so it takes the tombstones to tell them from those of a destroyed replica.
		if !lacksTombstones || r.copies[0] != nil {
			r.addUnclaimedLogs(func(id raftlog.GroupID) bool {
				// Without descriptors, only the log of a merged range shows its deletes to another copy.
				return id.ReplicaID > summary.Tombstones[id.RangeID] || r.copies[0] != nil && r.estimate.isMerged(id.RangeID)
			})
		}
	}
	if d.copies = r.listCopies(); len(d.copies) == 0 {
		return ErrNoReplica
	}
	if err := r.applyRemainders(ctx); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(r.keys)) {
		if write := r.keys[key].lastWrite; write != nil && !keys.IsGarbage(write.Key) {
			d.writes = append(d.writes, write)
		}
	}
	if r.copies[0] != nil {
		for _, rangeID := range slices.Sorted(maps.Keys(r.estimate.Applied)) {
			applied := r.estimate.Applied[rangeID]
			d.storedPositions = append(d.storedPositions, &zephyrv1.RangePosition{RangeId: rangeID, Position: applied.AppliedPosition, LastVersion: applied.LastVersion})
		}
		d.committedPositions = r.committedPositions
	}
	d.installedUploads = r.installedUploads
	return d.deleteDamagedGarbage()
}

// checkLog returns an error unless log has every frame that follows the state with point.
func checkLog(log *raftlog.Intact, point apply.RecoveryPoint) error {
	switch {
	case point.Generation < log.GetStateGeneration():
		return fmt.Errorf("the state has generation %d, and the log expects %d", point.Generation, log.GetStateGeneration())
	case point.Generation == 0 && (log.HasLostFrames || len(log.CheckpointIDs) == 0):
		return errors.New("the log is missing or damaged")
	case point.Generation > 0 && !slices.Contains(log.CheckpointIDs, point.CheckpointID):
		return fmt.Errorf("the log is damaged, or the state is older: it lacks frames from checkpoint %016x on", point.CheckpointID)
	}
	return nil
}

// visitIntactRecords visits the records of span that can be read, and returns the spans of the others.
func visitIntactRecords(engine storage.Engine, span storage.Span, visit func(key, value []byte) bool) (damaged []storage.Span, _ error) {
	view, err := engine.NewView(span)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	// pending has the spans that remain, the first one last.
	for pending, isStopped := []storage.Span{span}, false; len(pending) > 0 && !isStopped; {
		span, pending = pending[len(pending)-1], pending[:len(pending)-1]
		nextKey := slices.Clone(span.Start)
		err := storage.VisitSpan(view, span, func(key, value []byte) bool {
			nextKey, isStopped = append(append(nextKey[:0], key...), 0), !visit(key, value)
			return !isStopped
		})
		if damage, isDamage := errors.AsType[*storage.SpanError](err); isDamage && damage.Span.Overlaps(span) {
			// The iterator may report a file before it has returned the lower keys of other files.
			skipped := damage.Span.Intersect(span)
			damaged = append(damaged, skipped)
			pending = append(pending, storage.Span{Start: storage.GetMaxKey(nextKey, skipped.End), End: span.End}, storage.Span{Start: nextKey, End: skipped.Start})
		} else if err != nil {
			return damaged, err
		}
	}
	slices.SortFunc(damaged, func(a, b storage.Span) int { return bytes.Compare(a.Start, b.Start) })
	return damaged, nil
}

// deleteDamagedGarbage gives up the garbage records of damaged files, so that their objects can be exported.
func (d *Disk) deleteDamagedGarbage() error {
	damaged, err := visitIntactRecords(d.engine, storage.Span{Start: []byte(keys.GarbageStart), End: []byte(keys.GarbageEnd)}, func(_, _ []byte) bool { return true })
	if err != nil || len(damaged) == 0 {
		return err
	}
	for _, span := range damaged {
		d.config.Logger.Warn("skipping the garbage records of a damaged file", "from", keys.Format(span.Start), "to", keys.Format(span.End))
		for _, c := range d.copies {
			if apply.GetSpan(c.state.Range).Overlaps(apply.GetOwnerSpan(span)) {
				c.markIncomplete()
			}
		}
	}
	if err := d.engine.Commit(storage.Batch{DeletedSpans: damaged}); err != nil {
		return err
	}
	return d.engine.Flush(storage.Urgent)
}

// ListRanges returns the replicas in key order.
func (d *Disk) ListRanges(context.Context) (ranges []*zephyrv1.RangeStatus, _ error) {
	for _, c := range d.copies {
		descriptor := c.state.Range
		ranges = append(ranges, &zephyrv1.RangeStatus{
			Id: descriptor.RangeId, StartKey: descriptor.StartKey, EndKey: descriptor.EndKey, Generation: descriptor.Generation,
		})
	}
	return ranges, nil
}

// Close releases the files.
func (d *Disk) Close() error { return d.engine.Close() }
