package backupclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/client/adminclient"
	"github.com/zephyrline/zephyr/internal/storage"
)

// cellListing is what one listing of all ranges shows of a lost cell. Each cell that is not lost has answered it.
type cellListing struct {
	// closed are the ranges that replace its keys and are not open yet, and remaining are those that it still has.
	closed, remaining []storage.Span
	// serving are the working ranges of the other cells.
	serving []storage.Span
	// unreported are the keys for which no cell lists a range. With hasOtherLostCell, they include those of that cell.
	unreported       []storage.Span
	hasOtherLostCell bool
	// leaderless are the ranges without a leader in other cells. One may have migrated to the lost cell without its source knowing.
	leaderless []*zephyrv1.RangeStatus
	// leaderKeys has a key of a working range for each store that leads any.
	leaderKeys [][]byte
}

// listLostCell makes one attempt.
func listLostCell(ctx context.Context, lostCell uint32, options RestoreOptions) (listing cellListing, _ error) {
	coveredEnd, keysByLeader := userStart, map[storeName][]byte{}
	addGapBefore := func(key []byte) {
		if gap := (storage.Span{Start: coveredEnd, End: key}); !gap.IsEmpty() {
			listing.unreported = append(listing.unreported, gap)
		}
	}
	incompleteCells, err := visitRanges(ctx, options.Admin, options.Loader.Timeout, userSpan, func(listed *zephyrv1.RangeStatus) {
		addGapBefore(listed.StartKey)
		coveredEnd = storage.GetMaxKey(coveredEnd, listed.EndKey)
		if span := (storage.Span{Start: listed.StartKey, End: listed.EndKey}); listed.Cell == lostCell {
			listing.remaining = append(listing.remaining, span)
			return
		} else if listed.RestoringCell == lostCell {
			listing.closed = append(listing.closed, span)
		}
		if listed.Leader != "" && !listed.IsLoadUnknown && listed.State != "unavailable" {
			keysByLeader[storeName{listed.Cell, listed.Leader}] = listed.StartKey
			listing.serving = append(listing.serving, storage.Span{Start: listed.StartKey, End: listed.EndKey})
		} else if !listed.IsLoadUnknown {
			listing.leaderless = append(listing.leaderless, listed)
		}
	})
	if err != nil {
		return listing, err
	}
	addGapBefore(userEnd)
	delete(incompleteCells, lostCell)
	listing.hasOtherLostCell, listing.leaderKeys = len(incompleteCells) > 0, slices.Collect(maps.Values(keysByLeader))
	return listing, checkDeclaredLosses(ctx, incompleteCells, options)
}

// checkDeclaredLosses returns a retryable error unless an operator has declared each of cells lost. It modifies cells.
func checkDeclaredLosses(ctx context.Context, cells map[uint32]bool, options RestoreOptions) error {
	if len(cells) == 0 {
		return nil
	}
	response, err := options.Admin.GetStatus(ctx, connect.NewRequest(&zephyrv1.GetStatusRequest{}))
	if err != nil {
		return err
	}
	for _, status := range response.Msg.Cells {
		for _, lost := range status.LostCells {
			delete(cells, lost)
		}
	}
	if len(cells) == 0 {
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf(
		`the controller of cell %d does not answer; if that cell is lost too, run "zephyr remove --cell %[1]d"`, slices.Min(slices.Collect(maps.Keys(cells)))))
}

// listClosedSpans returns the bounds of the ranges that replace keys of lostCell, and are not open yet. It returns
// none only if no such range can be missing from the listing, and then also the keys of other lost cells.
func listClosedSpans(ctx context.Context, lostCell uint32, options RestoreOptions) (spans, otherLostSpans []storage.Span, err error) {
	var earlierGaps []storage.Span
	err = adminclient.CallWithRetries(ctx, options.Loader.Timeout, func(ctx context.Context) error {
		listing, err := listLostCell(ctx, lostCell, options)
		if otherLostSpans = nil; listing.hasOtherLostCell {
			otherLostSpans = listing.unreported
		}
		if spans = listing.closed; err != nil || len(spans) > 0 || len(listing.unreported)+len(listing.remaining) == 0 {
			return err
		}
		// A listing can miss a range that is splitting or migrating, whereas the gaps of another lost cell or range stay.
		gaps := slices.Concat(listing.unreported, listing.remaining)
		isLasting := slices.EqualFunc(gaps, earlierGaps, func(a, b storage.Span) bool { return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End) })
		if earlierGaps = gaps; !isLasting || len(listing.remaining) > 0 {
			return connect.NewError(connect.CodeUnavailable, errors.New("no cell reports a range for some keys"))
		}
		// This call fails while a cell that is not lost lacks the report of a new range.
		_, err = options.Admin.ReplaceCell(ctx, connect.NewRequest(&zephyrv1.ReplaceCellRequest{Cell: lostCell}))
		return err
	})
	return spans, otherLostSpans, err
}
