package backupclient

import (
	"bytes"
	"context"
	"math"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/backup"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/storage"
)

// replaceCell gives the keys of the lost cell closed ranges. If a cell objects, it repeats the request with
// the backup's positions for the ranges that were migrating to the lost cell.
func (l *cellRestorer) replaceCell(ctx context.Context) error {
	request := &zephyrv1.ReplaceCellRequest{Cell: l.lostCell}
	sendRequest := func(ctx context.Context) error {
		_, err := l.Admin.ReplaceCell(ctx, connect.NewRequest(request))
		return err
	}
	err := adminclient.CallWithRetries(ctx, l.Loader.Timeout, sendRequest)
	if l.manifest == nil || connect.CodeOf(err) != connect.CodeFailedPrecondition {
		return err
	}
	var listing cellListing
	err = adminclient.CallWithRetries(ctx, l.Loader.Timeout, func(ctx context.Context) (err error) {
		listing, err = listLostCell(ctx, l.lostCell, l.RestoreOptions)
		return err
	})
	if err != nil {
		return err
	}
	for _, listed := range listing.leaderless {
		var parts []*zephyrv1.BackupPart
		err := backup.VisitManifest(ctx, l.files, l.manifest, encodeRangeBounds(listed), func(part *zephyrv1.BackupPart) error {
			parts = append(parts, part)
			return nil
		})
		if err != nil {
			return err
		}
		request.BackupPositions = append(request.BackupPositions, computeBackupPositions(listed, parts))
	}
	return adminclient.CallWithRetries(ctx, l.Loader.Timeout, sendRequest)
}

func encodeRangeBounds(listed *zephyrv1.RangeStatus) storage.Span {
	return encodeBounds(storage.Span{Start: listed.StartKey, End: listed.EndKey})
}

// computeBackupPositions relates parts, which overlap the keys of listed in ascending order, to the log of that range.
func computeBackupPositions(listed *zephyrv1.RangeStatus, parts []*zephyrv1.BackupPart) *zephyrv1.BackupPositions {
	positions := &zephyrv1.BackupPositions{RangeId: listed.Id, Generation: listed.Generation, MinPosition: math.MaxUint64}
	bounds := encodeRangeBounds(listed)
	coveredEnd := bounds.Start
	for _, part := range parts {
		var position uint64
		switch {
		case part.LacksState:
		case part.RangeId == listed.Id:
			position = part.Position
		case part.Generation > listed.Generation:
			position = math.MaxUint64
		}
		positions.MinPosition, positions.MaxPosition = min(positions.MinPosition, position), max(positions.MaxPosition, position)
		if bytes.Compare(part.StartBound, coveredEnd) <= 0 {
			coveredEnd = part.EndBound
		}
	}
	if bytes.Compare(coveredEnd, bounds.End) < 0 {
		positions.MinPosition = 0
	}
	return positions
}
