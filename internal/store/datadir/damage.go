package datadir

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zephyrline/zephyr/internal/base/routing"
	"github.com/zephyrline/zephyr/internal/storage"
	"github.com/zephyrline/zephyr/internal/store/raftlog"
)

var errInconsistentFiles = errors.New("files are missing or old")

// IsDamage reports whether err proves that data which was once durable is lost.
func IsDamage(err error) bool {
	return errors.Is(err, errInconsistentFiles) || errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, storage.ErrCorrupt)
}

// checkConsistency detects the damage that checksums cannot: an identity, a log or a state that is
// valid by itself, but missing or older than the other two.
//
//   - The identity gets its ID after the log has been created, and before the first replica.
//   - The state names the checkpoint up to which it is flushed. The log has that checkpoint unless
//     the state is too old to replay from the remaining ones, or the log has lost a segment.
//   - The log records the generation of the state, which counts the changes that bypass the log.
//
// A log that has lost only its last frames passes. The store's peers detect that.
func (d *Data) checkConsistency(storeID uint32) error {
	checkpointIDs := d.Log.ListCheckpointIDs()
	switch {
	case storeID != 0 && len(checkpointIDs) == 0:
		return fmt.Errorf("store %d has no log", storeID)
	case storeID == 0 && (len(d.Groups) > 0 || !d.IsEmpty()):
		return errors.New("the store has replicas, but its identity has no ID")
	case d.Generation < d.Log.GetStateGeneration():
		return fmt.Errorf("the state has generation %d, expected at least %d", d.Generation, d.Log.GetStateGeneration())
	case d.Generation == 0:
		return d.checkAppliedPositions(storeID)
	case !slices.Contains(checkpointIDs, d.CheckpointID):
		return fmt.Errorf("the state continues at checkpoint %016x, but the log has %016x", d.CheckpointID, checkpointIDs)
	}
	return nil
}

// checkAppliedPositions serves a state from a release without recovery points.
func (d *Data) checkAppliedPositions(storeID uint32) error {
	for _, rangeState := range d.Ranges {
		applied := routing.Position(rangeState.AppliedPosition)
		if group := d.Groups[raftlog.GetGroupID(rangeState.Range, storeID)]; group != nil && applied.Index() < group.Base.Index() {
			return fmt.Errorf("range %d has applied %s, and its log starts after %s", rangeState.Range.RangeId, applied, group.Base)
		}
	}
	for _, group := range d.Groups {
		if d.IsEmpty() && group.Base > routing.InitialPosition {
			return errors.New("the state is empty, but the log lacks the first entries of a range")
		}
	}
	return nil
}
