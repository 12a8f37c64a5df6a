package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/storage/lsm"
	"github.com/zephyrline/zephyr/internal/store/apply"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
	"github.com/zephyrline/zephyr/internal/store/upgrade"
)

// disk is the data of one incarnation of a store. It may be a last copy, so engine and log use a working copy.
type disk struct {
	path string
	// identity is nil unless the identity file is readable and names this incarnation.
	identity *wire.Identity
	lock     io.Closer
	log      *raftlog.Intact
	// engine and machine are nil if the state does not open.
	engine  storage.Engine
	machine *apply.StateMachine
	summary apply.Summary
	// lacksRangeRecords means that the records of engine belong to no known position.
	lacksRangeRecords bool
	// damage is nil if the log and the range records are whole, and belong together.
	damage error
	// damagedSpans are the spans of engine that have failed to read.
	damagedSpans []storedSpan
}

// storedSpan is a span of an engine.
type storedSpan struct {
	storage.Span
	// state is that of the replica with these keys, or nil if it is unknown.
	state *wire.RangeState
}

func (d *disk) open(config Config, directoryName string) (err error) {
	directory := filepath.Join(config.TemporaryDirectory, directoryName)
	config.Logger = config.Logger.With("directory", d.path)
	if err := d.lockDirectory(config.FS); err != nil {
		return err
	}
	if err := d.copyTree(config, d.path, directory); err != nil {
		return err
	}
	if d.log, err = raftlog.ReadIntact(config.FS, filepath.Join(directory, "log")); err != nil {
		return err
	}
	err = d.openState(config.getEngineOptions(filepath.Join(directory, upgrade.StateDirectoryName)))
	if err != nil && !errors.Is(err, storage.ErrCorrupt) {
		return err
	}
	d.lacksRangeRecords, d.damage = err != nil && len(d.summary.Ranges) == 0, cmp.Or(d.damage, err, d.checkLog())
	return nil
}

func (d *disk) openState(options storage.Options) (err error) {
	if err := upgrade.Convert(lsm.Open, options); err != nil {
		return err
	}
	if d.engine, err = lsm.Open(options); err != nil {
		return err
	}
	d.machine, d.summary, err = apply.NewForSalvage(d.engine)
	return err
}

// checkLog returns an error unless the log has every frame that follows the state.
func (d *disk) checkLog() error {
	switch point := d.summary.RecoveryPoint; {
	case point.Generation < d.log.GetStateGeneration():
		return fmt.Errorf("the state has generation %d, and the log expects %d", point.Generation, d.log.GetStateGeneration())
	case point.Generation == 0 && (d.log.HasLostFrames || len(d.log.CheckpointIDs) == 0):
		return errors.New("the log is missing or damaged")
	case point.Generation > 0 && !slices.Contains(d.log.CheckpointIDs, point.CheckpointID):
		return fmt.Errorf("the log is damaged, or the state is older: it lacks frames from checkpoint %016x on", point.CheckpointID)
	}
	return nil
}

// visitRecords visits the readable records of span, which belong to state unless that is nil. It returns the
// spans of the others, and adds them to damagedSpans.
func (d *disk) visitRecords(span storage.Span, state *wire.RangeState, visit func(key, value []byte) error) (damaged []storage.Span, _ error) {
	view, err := d.engine.NewView(span)
	if err != nil {
		return nil, err
	}
	defer view.Close()
	for pending := []storage.Span{span}; len(pending) > 0; {
		span, pending = pending[0], pending[1:]
		var visitErr error
		nextKey := slices.Clone(span.Start)
		err := storage.VisitSpan(view, span, func(key, value []byte) bool {
			nextKey, visitErr = append(append(nextKey[:0], key...), 0), visit(key, value)
			return visitErr == nil
		})
		damage, isDamage := errors.AsType[*storage.SpanError](err)
		if visitErr != nil || err != nil && (!isDamage || !damage.Span.Overlaps(span)) {
			return nil, cmp.Or(visitErr, err)
		}
		if isDamage {
			// The iterator may report a file before it has returned the lower keys of other files.
			skipped := damage.Span.Intersect(span)
			damaged, d.damagedSpans = append(damaged, skipped), append(d.damagedSpans, storedSpan{skipped, state})
			pending = append(pending, storage.Span{Start: nextKey, End: skipped.Start}, storage.Span{Start: storage.GetMaxKey(nextKey, skipped.End), End: span.End})
		}
	}
	return damaged, nil
}

func (d *disk) close() (err error) {
	if d.engine != nil {
		err = d.engine.Close()
	}
	if d.lock != nil {
		err = errors.Join(err, d.lock.Close())
	}
	return err
}
