package salvage

import (
	"context"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
)

// This file uses what a disk shows about all its ranges, where one of two copies has no position of its own.

// listStoredPositions returns, for each range, the position up to which the disk has every write.
func (r *replayer) listStoredPositions() (positions []*zephyrv1.RangePosition) {
	if r.copies[0] == nil {
		for _, c := range r.listCopies() {
			positions = append(positions, c.getLastExact())
		}
		return positions
	}
	for _, rangeID := range slices.Sorted(maps.Keys(r.estimate.Applied)) {
		if applied := r.estimate.Applied[rangeID]; !applied.LacksKeys {
			positions = append(positions, &zephyrv1.RangePosition{RangeId: rangeID, Position: applied.AppliedPosition})
		}
	}
	for _, rangeID := range slices.Sorted(maps.Keys(r.estimate.Tombstones)) {
		if r.estimate.isMerged(rangeID) {
			positions = append(positions, &zephyrv1.RangePosition{RangeId: rangeID, Position: math.MaxUint64})
		}
	}
	return positions
}

// readPreviousPositions returns the positions of the parts that come from the same source as the previous one.
func (e *partExport) readPreviousPositions(ctx context.Context) (positions []*zephyrv1.RangePosition, _ error) {
	manifest := e.previousManifest.Load()
	if manifest == nil {
		var err error
		if manifest, err = backup.FindManifest(ctx, e.files, 0); err != nil {
			return nil, err
		}
		e.previousManifest.Store(manifest)
	}
	for _, part := range manifest.Parts {
		if part.BackupNumber == e.request.Previous.BackupNumber && part.IncompleteUntil == nil {
			positions = append(positions, getExactPosition(part))
		}
	}
	return positions, nil
}

// applyStoredPositions corrects the logged writes of both copies by the positions of their disks.
func (e *partExport) applyStoredPositions(ctx context.Context) (err error) {
	previous, previousPositions := e.request.Previous, e.previousPositions
	if previous == nil || previous.RangeId != 0 && e.source.state.Range.RangeId != 0 {
		return nil
	}
	if previous.IncompleteUntil == nil && slices.ContainsFunc(e.ownWrites, (*zephyrv1.LoggedWrite).GetHasUnknownOrder) {
		if previousPositions, err = e.readPreviousPositions(ctx); err != nil {
			return err
		}
	}
	e.ownWrites, e.previousWrites = markIncludedWrites(e.ownWrites, previousPositions), markIncludedWrites(e.previousWrites, e.storedPositions)
	return nil
}

// markIncludedWrites returns writes, such that none at or below one of stored counts as later without a proof.
func markIncludedWrites(writes []*zephyrv1.LoggedWrite, stored []*zephyrv1.RangePosition) []*zephyrv1.LoggedWrite {
	marked, positions := slices.Clone(writes), map[uint64]uint64{}
	for _, position := range stored {
		positions[position.RangeId] = max(positions[position.RangeId], position.Position)
	}
	for index, write := range writes {
		if write.Position.Position <= positions[write.Position.RangeId] && (write.NextVersion == 0 || write.IsNextVersionEstimated || write.HasUnknownOrder) {
			if write = proto.CloneOf(write); write.HasUnknownOrder {
				write.HasUnknownOrder, write.Position.Generation = false, 1
			}
			write.NextVersion, write.IsNextVersionEstimated, marked[index] = write.Position.LastVersion+1, true, write
		}
	}
	return marked
}
