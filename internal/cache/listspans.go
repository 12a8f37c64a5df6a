package cache

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/admission"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/cache/pagetoken"
	"github.com/zephyrline/zephyr/internal/storage"
)

const (
	// maxSpanListings bounds the calls of ListSpans for which one loop waits for the controller of one cell.
	maxSpanListings = 2
	// maxOwnerLookups bounds the spans of the span map that a call reads. A call with more asks all cells.
	maxOwnerLookups = 64
	// spanListingTimeout leaves a call that has a silent controller time to answer with the ranges of the others.
	spanListingTimeout = maxAge / 4
)

// spanQueryTable has, by cell, the state of one loop's queries for ranges.
type spanQueryTable map[uint32]spanQueryState

type spanQueryState struct {
	pendingCount int
	// isSilent means that the last query has failed. No call waits for that controller then, and one query at a time tests it.
	isSilent bool
}

func (t spanQueryTable) isFull(cell uint32) bool {
	return !t[cell].isSilent && t[cell].pendingCount >= maxSpanListings
}

// spanListing builds one page of ListSpans from the ranges that the controllers of its keys know. Those may be out of date,
// overlap or leave gaps. That changes only where the spans end, and which of them has_changes leaves out.
type spanListing struct {
	operation
	body    *zephyrv1.ListSpansRequest
	records pagetoken.Records
	// span has the keys that remain to be listed, and knownEnd ends the part of it of which every answer has all ranges.
	span     storage.Span
	knownEnd []byte
	ranges   []*wire.RangeSpan
	// pendingCount counts the controllers that have yet to answer or fail.
	pendingCount int
	hasAnswer    bool
	// silentCells have keys of span, and have not answered.
	silentCells []uint32
}

func (w *worker) startListSpans(r request, body *zephyrv1.ListSpansRequest) {
	body = copyRequest(body)
	l := &spanListing{body: body, records: pagetoken.Records{Keyspace: keys.Objects, Bucket: body.Bucket, Prefix: body.Prefix, Span: body.Span}}
	var err error
	if l.span.Start, l.span.End, err = l.records.GetSpan(w.getClusterID(), body.PageToken); err != nil {
		w.rejectInvalid(r, err)
	} else if account := w.hashAccount(body.Account, body.Bucket); w.acceptRequest(&r, account, 0, 2*keys.MaxPageBytes) {
		l.initialize(w, l, r, account, admission.GetPageCost(keys.MaxListKeys))
		l.start()
	}
}

// startAttempt implements task.
func (l *spanListing) startAttempt() {
	if l.span.IsEmpty() {
		l.finish(&wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{}}})
		return
	}
	queries, cells := l.worker.spanQueries, l.listOwningCells()
	if len(cells) == 0 || slices.ContainsFunc(cells, queries.isFull) {
		l.retryLater("other calls of ListSpans are waiting for the controllers, or no cell is known")
		return
	}
	l.knownEnd, l.pendingCount, l.silentCells, l.lastFailure = l.span.End, 0, nil, "no controller of the keys answers"
	attempt := l.attempt
	for _, cell := range cells {
		if queries[cell].isSilent {
			if l.silentCells = append(l.silentCells, cell); queries[cell].pendingCount == 0 {
				l.queryController(cell, func(*wire.Message) {})
			}
			continue
		}
		l.pendingCount++
		l.queryController(cell, func(reply *wire.Message) {
			if l.attempt != attempt {
				return
			}
			if l.addAnswer(reply); reply.GetError() != nil {
				l.silentCells = append(l.silentCells, cell)
			}
			if l.pendingCount--; l.pendingCount == 0 {
				l.finishAttempt()
			}
		})
	}
	if len(l.silentCells) == len(cells) {
		l.finishAttempt()
	}
}

// listOwningCells returns the cells that the span map names for l.span, or all if the cache lacks a part of that.
func (l *spanListing) listOwningCells() (cells []uint32) {
	router := l.worker.router
	isPresent := func(cell *wire.Cell) bool { return cell != nil && cell.State != wire.CellState_CELL_STATE_REMOVED }
	for key, lookupCount := l.span.Start, 0; lookupCount < maxOwnerLookups; lookupCount++ {
		span := router.spans.findSpan(key)
		if span == nil || !isPresent(router.cells.GetCell(span.Cell)) {
			break
		}
		if cells, key = append(cells, span.Cell), span.EndKey; bytes.Compare(key, l.span.End) >= 0 {
			return slices.Compact(slices.Sorted(slices.Values(cells)))
		}
	}
	cells = nil
	for _, cell := range router.cells.Cells() {
		if isPresent(cell) {
			cells = append(cells, cell.Id)
		}
	}
	return cells
}

func (l *spanListing) queryController(cell uint32, done func(*wire.Message)) {
	queries := l.worker.spanQueries
	queries[cell] = spanQueryState{queries[cell].pendingCount + 1, queries[cell].isSilent}
	query := &wire.ListRangeSpans{Span: &zephyrv1.KeySpan{Start: l.span.Start, End: l.span.End}, HasChanges: l.body.HasChanges}
	l.worker.router.controllers.Call(&wire.Control{Cell: cell, Body: &wire.Control_ListRangeSpans{ListRangeSpans: query}}, spanListingTimeout, func(reply *wire.Message) {
		queries[cell] = spanQueryState{queries[cell].pendingCount - 1, reply.GetError() != nil}
		done(reply)
	})
}

// addRoutes stands in for the controllers of l.silentCells with the routes that the cache has.
func (l *spanListing) addRoutes() {
	routes, next := l.worker.router.routes.Export(l.span.Start, keys.MaxListKeys)
	if next != nil {
		l.knownEnd = storage.GetMinKey(l.knownEnd, next)
	}
	var ranges []*wire.RangeSpan
	for _, route := range routes {
		if d := route.Range; slices.Contains(l.silentCells, d.Cell) && bytes.Compare(d.StartKey, l.span.End) < 0 {
			ranges = append(ranges, &wire.RangeSpan{StartKey: d.StartKey, EndKey: d.EndKey})
		}
	}
	l.addRanges(truncateAtNextStart(ranges, l.ranges))
}

// truncateAtNextStart ends each of ranges where another of them, or one of reported, starts. A route may be from before a split.
func truncateAtNextStart(ranges, reported []*wire.RangeSpan) []*wire.RangeSpan {
	var starts [][]byte
	for _, r := range slices.Concat(ranges, reported) {
		starts = append(starts, r.StartKey)
	}
	slices.SortFunc(starts, bytes.Compare)
	for _, r := range ranges {
		if index := sort.Search(len(starts), func(index int) bool { return bytes.Compare(starts[index], r.StartKey) > 0 }); index < len(starts) {
			r.EndKey = storage.GetMinKey(r.EndKey, starts[index])
		}
	}
	return ranges
}

func (l *spanListing) addAnswer(reply *wire.Message) {
	list := proto.CloneOf(reply.GetControlResponse().GetListRangeSpans())
	if list == nil {
		l.lastFailure = reply.GetError().GetMessage()
		return
	}
	if list.IsTruncated {
		l.knownEnd = storage.GetMinKey(l.knownEnd, list.Ranges[len(list.Ranges)-1].EndKey)
	}
	l.hasAnswer = true
	l.addRanges(list.Ranges)
}

// addRanges keeps at most two pages of ranges, whatever the number of cells.
func (l *spanListing) addRanges(ranges []*wire.RangeSpan) {
	l.ranges = append(l.ranges, ranges...)
	slices.SortFunc(l.ranges, func(a, b *wire.RangeSpan) int {
		return cmp.Or(bytes.Compare(a.StartKey, b.StartKey), bytes.Compare(a.EndKey, b.EndKey))
	})
	byteCount := 0
	for index, r := range l.ranges {
		if byteCount += len(r.StartKey) + len(r.EndKey); index+1 == keys.MaxListKeys || byteCount >= keys.MaxPageBytes {
			if index+1 < len(l.ranges) {
				l.knownEnd, l.ranges = storage.GetMinKey(l.knownEnd, r.EndKey), l.ranges[:index+1]
			}
			break
		}
	}
}

func (l *spanListing) finishAttempt() {
	if l.body.HasChanges && !l.hasAnswer {
		l.retryLater(l.lastFailure)
		return
	}
	if !l.body.HasChanges && len(l.silentCells) > 0 {
		l.addRoutes()
	}
	page := &zephyrv1.ListSpansResponse{Spans: groupRanges(l.ranges, storage.Span{Start: l.span.Start, End: l.knownEnd}, l.body)}
	items, err := page.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode a page of spans: %v", err))
	}
	reply := &wire.ListReply{Items: items}
	if bytes.Compare(l.knownEnd, l.span.End) < 0 {
		reply.NextPageToken = l.records.Encode(l.worker.getClusterID(), l.knownEnd)
	}
	l.finish(&wire.Message{Body: &wire.Message_ListReply{ListReply: reply}})
}

// groupRanges returns disjoint spans within bounds. Unless request.HasChanges is set, they tile bounds. ranges ascend by their start.
func groupRanges(ranges []*wire.RangeSpan, bounds storage.Span, request *zephyrv1.ListSpansRequest) (spans []*zephyrv1.KeySpan) {
	var lastBytes uint64
	addSpan := func(span storage.Span, sizeBytes uint64) {
		if len(spans) > 0 && lastBytes < request.TargetBytes && bytes.Equal(span.Start, bounds.Start) {
			spans[len(spans)-1].End, lastBytes = span.End, lastBytes+sizeBytes
		} else {
			spans, lastBytes = append(spans, &zephyrv1.KeySpan{Start: span.Start, End: span.End}), sizeBytes
		}
		bounds.Start = span.End
	}
	for _, r := range ranges {
		span := bounds.Intersect(storage.Span{Start: r.StartKey, End: r.EndKey})
		if span.IsEmpty() {
			continue
		}
		// The keys of a gap may be unavailable, so they get a span of their own.
		if gap := (storage.Span{Start: bounds.Start, End: span.Start}); !request.HasChanges && !gap.IsEmpty() {
			addSpan(gap, 0)
		}
		addSpan(span, r.SizeBytes)
	}
	if !request.HasChanges && !bounds.IsEmpty() {
		spans = append(spans, &zephyrv1.KeySpan{Start: bounds.Start, End: bounds.End})
	}
	return spans
}

// pollAttempt implements task. Each call to a controller has its own timeout.
func (l *spanListing) pollAttempt(time.Duration) {}

// forwardTo implements task. A span listing has no key by which it could be routed to another cell.
func (l *spanListing) forwardTo(nextHop) { panic("a call of ListSpans was forwarded") }

// recycle implements task. The answers of the controllers may still refer to the listing.
func (l *spanListing) recycle() {}
