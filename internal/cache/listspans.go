package cache

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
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
	// maxSpanListings bounds the calls of ListSpans for which one loop asks the controllers at once.
	maxSpanListings = 2
	// spanListingTimeout leaves a call that has a silent controller time to answer with the ranges of the others.
	spanListingTimeout = maxAge / 4
)

// spanListing builds one page of ListSpans from the ranges that the controllers of all cells know. Those may be out of date,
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
}

func (w *worker) startListSpans(r request, body *zephyrv1.ListSpansRequest) {
	body = copyRequest(body)
	l := &spanListing{body: body, records: pagetoken.Records{Keyspace: keys.Objects, Bucket: body.Bucket, Prefix: body.Prefix, Span: body.Span}}
	var err error
	if l.span.Start, l.span.End, err = l.records.GetSpan(w.getClusterID(), body.PageToken); err != nil {
		w.rejectInvalid(r, err)
	} else if w.acceptRequest(&r, 2*keys.MaxPageBytes) {
		l.initialize(w, l, r, w.hashAccount(body.Account, body.Bucket), admission.GetPageCost(keys.MaxListKeys))
		l.start()
	}
}

// startAttempt implements task.
func (l *spanListing) startAttempt() {
	w := l.worker
	cells := slices.DeleteFunc(slices.Clone(w.router.cells.Cells()), func(cell *wire.Cell) bool { return cell.State == wire.CellState_CELL_STATE_REMOVED })
	switch {
	case l.span.IsEmpty():
		l.finish(&wire.Message{Body: &wire.Message_ListReply{ListReply: &wire.ListReply{}}})
		return
	case w.spanListingCount == maxSpanListings || len(cells) == 0:
		l.retryLater("other calls of ListSpans are waiting for the controllers, or no cell is known")
		return
	}
	w.spanListingCount++
	l.knownEnd, l.pendingCount = l.span.End, len(cells)
	query, attempt := &wire.ListRangeSpans{Span: &zephyrv1.KeySpan{Start: l.span.Start, End: l.span.End}, HasChanges: l.body.HasChanges}, l.attempt
	for _, cell := range cells {
		control := &wire.Control{Cell: cell.Id, Body: &wire.Control_ListRangeSpans{ListRangeSpans: query}}
		w.router.controllers.Call(control, spanListingTimeout, func(reply *wire.Message) {
			l.addAnswer(reply)
			if l.pendingCount--; l.pendingCount > 0 {
				return
			}
			if w.spanListingCount--; l.attempt == attempt {
				l.finishAttempt()
			}
		})
	}
}

// addAnswer keeps at most two pages of ranges, whatever the number of cells.
func (l *spanListing) addAnswer(reply *wire.Message) {
	list := proto.CloneOf(reply.GetControlResponse().GetListRangeSpans())
	if list == nil {
		l.lastFailure = reply.GetError().GetMessage()
		return
	}
	if list.IsTruncated {
		l.knownEnd = storage.GetMinKey(l.knownEnd, list.Ranges[len(list.Ranges)-1].EndKey)
	}
	l.hasAnswer, l.ranges = true, append(l.ranges, list.Ranges...)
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
	if !l.hasAnswer {
		l.retryLater(l.lastFailure)
		return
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
	for _, r := range ranges {
		span := bounds.Intersect(storage.Span{Start: r.StartKey, End: r.EndKey})
		if span.IsEmpty() {
			continue
		}
		if !request.HasChanges {
			span.Start = bounds.Start
		}
		if len(spans) > 0 && lastBytes < request.TargetBytes && bytes.Equal(span.Start, bounds.Start) {
			spans[len(spans)-1].End, lastBytes = span.End, lastBytes+r.SizeBytes
		} else {
			spans, lastBytes = append(spans, &zephyrv1.KeySpan{Start: span.Start, End: span.End}), r.SizeBytes
		}
		bounds.Start = span.End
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
