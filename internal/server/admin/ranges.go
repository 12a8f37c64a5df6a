package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/clusterversion"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/storage"
)

// rangesPerCellPage bounds a page of a thousand cells at 64,000 ranges.
const rangesPerCellPage = 64

func (s *service) ListRanges(
	ctx context.Context, request *connect.Request[zephyrv1.ListRangesRequest],
) (*connect.Response[zephyrv1.ListRangesResponse], error) {
	var response *zephyrv1.ListRangesResponse
	switch query := request.Msg; {
	case query.Bucket != "" || query.Key != "":
		key, err := keys.EncodeBoundary(query.Bucket, query.Key)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		response = s.lookUpRange(ctx, key)
	case len(query.StartKey) > 0:
		response = s.listPage(ctx, storage.GetMaxKey(query.StartKey, []byte(keys.UserStart)))
	case query.IncludeSystem:
		response = s.listRanges(ctx, s.discoverCells(ctx, nil).Cells, &wire.ListRanges{})
	default:
		response = s.listRanges(ctx, s.discoverCells(ctx, nil).Cells, &wire.ListRanges{StartKey: []byte(keys.UserStart)})
	}
	if len(response.IncompleteCells) > 0 && !request.Msg.AllowPartial {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(response.IncompleteCells[0].Error))
	}
	if query := request.Msg; query.AllowPartial && query.Bucket == "" && len(query.StartKey) == 0 {
		response.UnreportedSpans = findGaps(response.Ranges)
		start, end := keys.GetSystemSpan(0)
		if query.IncludeSystem && !slices.ContainsFunc(response.Ranges, func(r *zephyrv1.RangeStatus) bool { return bytes.Equal(r.StartKey, start) }) {
			response.UnreportedSpans = slices.Insert(response.UnreportedSpans, 0, newUnreportedSpan(start, end)) // the root range
		}
	}
	return connect.NewResponse(response), nil
}

func newUnreportedSpan(start, end []byte) *zephyrv1.RangeStatus {
	return &zephyrv1.RangeStatus{StartKey: start, EndKey: end, State: "unreported", IsLoadUnknown: true}
}

// findGaps returns the spans of user keys that none of ranges covers. ranges is in key order.
func findGaps(ranges []*zephyrv1.RangeStatus) (gaps []*zephyrv1.RangeStatus) {
	coveredEnd := []byte(keys.UserStart)
	addGapBefore := func(key []byte) {
		if bytes.Compare(coveredEnd, key) < 0 {
			gaps = append(gaps, newUnreportedSpan(coveredEnd, key))
		}
	}
	for _, r := range ranges {
		addGapBefore(r.StartKey)
		coveredEnd = slices.MaxFunc([][]byte{coveredEnd, r.EndKey}, bytes.Compare)
	}
	addGapBefore([]byte(keys.UserEnd))
	return gaps
}

// lookUpRange asks the cell of key, or all cells if the directory is unavailable or out of date.
func (s *service) lookUpRange(ctx context.Context, key []byte) *zephyrv1.ListRangesResponse {
	directory, query := s.discoverCells(ctx, key), &wire.ListRanges{StartKey: key, IsLookup: true}
	if directory.CellOfKey != 0 {
		if response := s.listRanges(ctx, []uint32{directory.CellOfKey}, query); len(response.Ranges)+len(response.IncompleteCells) > 0 {
			return response
		}
	}
	response := s.listRanges(ctx, directory.Cells, query)
	if len(response.Ranges) > 1 {
		response.Ranges = []*zephyrv1.RangeStatus{slices.MaxFunc(response.Ranges, func(a, b *zephyrv1.RangeStatus) int {
			return cmp.Compare(a.Generation, b.Generation)
		})}
	}
	return response
}

// listPage asks the cells of the next spans. It asks the others only if that leaves a gap, as when the directory is out of date.
func (s *service) listPage(ctx context.Context, startKey []byte) *zephyrv1.ListRangesResponse {
	query := &wire.ListRanges{StartKey: startKey}
	if s.requireClusterVersion(clusterversion.V5, "start_key") == nil {
		query.MaxCount = rangesPerCellPage
	}
	var directory *wire.ListCellsResponse
	if s.requireClusterVersion(clusterversion.V6, "lists_next_cells") == nil {
		directory, _ = s.listCells(ctx, &wire.ListCells{Key: startKey, ListsNextCells: true}, getProbeTimeout(ctx)) // It is nil after an error.
	}
	lists := s.fetchRangeLists(ctx, directory.GetNextCells(), query)
	if page := mergeRangeLists(lists); len(lists) > 0 && truncatePage(page, startKey, directory.NextCellsEndKey) {
		return page
	}
	otherCells := slices.DeleteFunc(s.discoverCells(ctx, nil).Cells, func(cell uint32) bool { return slices.Contains(directory.GetNextCells(), cell) })
	return mergeRangeLists(append(lists, s.fetchRangeLists(ctx, otherCells, query)...))
}

// truncatePage ends page at endKey, unless it ends earlier. It reports whether the
// page has all keys from startKey to its end.
func truncatePage(page *zephyrv1.ListRangesResponse, startKey, endKey []byte) (isComplete bool) {
	if page.NextKey != nil {
		endKey = storage.GetMinKey(endKey, page.NextKey)
	}
	page.Ranges = slices.DeleteFunc(page.Ranges, func(r *zephyrv1.RangeStatus) bool { return bytes.Compare(r.StartKey, endKey) >= 0 })
	coveredEnd := startKey
	for _, r := range page.Ranges {
		if bytes.Compare(r.StartKey, coveredEnd) <= 0 {
			coveredEnd = storage.GetMaxKey(coveredEnd, r.EndKey)
		}
	}
	// A range that extends beyond endKey may be outdated there, so the next page starts within it.
	if page.NextKey = endKey; string(endKey) >= keys.UserEnd {
		page.NextKey = nil
	}
	return bytes.Compare(startKey, endKey) < 0 && bytes.Compare(coveredEnd, endKey) >= 0
}

func (s *service) listRanges(ctx context.Context, cells []uint32, query *wire.ListRanges) *zephyrv1.ListRangesResponse {
	return mergeRangeLists(s.fetchRangeLists(ctx, cells, query))
}

func (s *service) fetchRangeLists(ctx context.Context, cells []uint32, query *wire.ListRanges) []*zephyrv1.ListRangesResponse {
	return mapConcurrently(cells, func(cell uint32) *zephyrv1.ListRangesResponse { return s.listCellRanges(ctx, cell, query) })
}

func mergeRangeLists(lists []*zephyrv1.ListRangesResponse) *zephyrv1.ListRangesResponse {
	response := &zephyrv1.ListRangesResponse{}
	for _, list := range lists {
		response.Ranges = append(response.Ranges, list.Ranges...)
		response.IncompleteCells = append(response.IncompleteCells, list.IncompleteCells...)
		if len(list.NextKey) > 0 && (response.NextKey == nil || bytes.Compare(list.NextKey, response.NextKey) < 0) {
			response.NextKey = list.NextKey
		}
	}
	if response.NextKey != nil {
		response.Ranges = slices.DeleteFunc(response.Ranges, func(r *zephyrv1.RangeStatus) bool { return bytes.Compare(r.StartKey, response.NextKey) >= 0 })
	}
	// A range that has just moved can be in the lists of two cells.
	slices.SortFunc(response.Ranges, func(a, b *zephyrv1.RangeStatus) int {
		return cmp.Or(bytes.Compare(a.StartKey, b.StartKey), cmp.Compare(b.Generation, a.Generation))
	})
	response.Ranges = slices.CompactFunc(response.Ranges, func(a, b *zephyrv1.RangeStatus) bool { return bytes.Equal(a.StartKey, b.StartKey) })
	return response
}

// listCellRanges reads the pages from the controller, and from a collector once that has failed.
func (s *service) listCellRanges(ctx context.Context, cell uint32, query *wire.ListRanges) *zephyrv1.ListRangesResponse {
	list := &zephyrv1.ListRangesResponse{}
	var failure *outage
	for {
		var response *wire.ControlResponse
		if failure == nil {
			response, failure = s.queryCell(ctx, &wire.Control{Cell: cell, Body: &wire.Control_ListRanges{ListRanges: query}})
		}
		page := response.GetListRanges()
		if failure != nil {
			page, list.IncompleteCells = failure.collector.ListRanges(query), []*zephyrv1.IncompleteCell{{Cell: cell, Error: failure.status.Error}}
		}
		if list.Ranges = append(list.Ranges, page.GetRanges()...); len(page.GetNextKey()) == 0 || query.MaxCount > 0 {
			list.NextKey = page.GetNextKey()
			return list
		}
		query = &wire.ListRanges{StartKey: page.NextKey}
	}
}
