package controller

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
	"github.com/zephyrline/zephyr/internal/base/routing"
)

// maxChangeAge is the age of a change from which the status names a fault. The default alert has the same.
const maxChangeAge = time.Hour

// backlogTable has, by range ID, the last report of each range whose change queue is not known to be empty.
// So a consumer's poll costs nothing for the others.
type backlogTable map[uint64]*wire.ChangeBacklog

// setReport takes nil for an empty queue.
func (t backlogTable) setReport(rangeID uint64, report *wire.ChangeBacklog) {
	if report == nil {
		delete(t, rangeID)
	} else {
		t[rangeID] = proto.CloneOf(report)
	}
}

// handleListSpans answers with a list that ends at keys.MaxListKeys ranges or keys.MaxPageBytes.
func (t *rangeTable) handleListSpans(r request, query *wire.ListRangeSpans) {
	list, byteCount := &wire.RangeSpanList{}, 0
	addRoute := func(route *wire.Route) bool {
		d, record := route.Range, t.find(route.Range.RangeId)
		if bytes.Compare(d.StartKey, query.GetSpan().GetEnd()) >= 0 {
			return false
		}
		// The table also has other cells' ranges, and for a moment what a split has left over.
		if record == nil || record.route != route || routing.IsSystem(d) {
			return true
		}
		if list.IsTruncated = len(list.Ranges) == keys.MaxListKeys || byteCount >= keys.MaxPageBytes; !list.IsTruncated {
			list.Ranges = append(list.Ranges, &wire.RangeSpan{StartKey: d.StartKey, EndKey: d.EndKey, SizeBytes: t.getSummary(record).SizeBytes})
			byteCount += len(d.StartKey) + len(d.EndKey)
		}
		return !list.IsTruncated
	}
	if query.GetHasChanges() {
		slices.Values(t.listRoutesWithChanges(query.GetSpan()))(addRoute)
	} else {
		t.routes.Ascend(query.GetSpan().GetStart(), addRoute)
	}
	r.reply(&wire.ControlResponse{Body: &wire.ControlResponse_ListRangeSpans{ListRangeSpans: list}})
}

// listRoutesWithChanges returns those that overlap span, in key order.
func (t *rangeTable) listRoutesWithChanges(span *zephyrv1.KeySpan) (routes []*wire.Route) {
	for rangeID := range t.backlogs {
		if record := t.find(rangeID); record != nil &&
			bytes.Compare(record.route.Range.EndKey, span.GetStart()) > 0 && bytes.Compare(record.route.Range.StartKey, span.GetEnd()) < 0 {
			routes = append(routes, record.route)
		}
	}
	slices.SortFunc(routes, func(a, b *wire.Route) int {
		return cmp.Or(bytes.Compare(a.Range.StartKey, b.Range.StartKey), cmp.Compare(a.Range.RangeId, b.Range.RangeId))
	})
	return routes
}

// addToStatus sets status.ChangeQueue, and adds a fault if its consumer has stopped.
func (t backlogTable) addToStatus(status *zephyrv1.CellStatus, now time.Time) {
	queue, age := &zephyrv1.ChangeQueueStatus{}, time.Duration(0)
	for _, report := range t {
		if report.SizeBytes > 0 {
			queue.RangeCount, queue.SizeBytes = queue.RangeCount+1, queue.SizeBytes+report.SizeBytes
			age = max(age, now.Sub(time.Unix(0, report.OldestUnixNanoseconds)))
		}
		if report.IsFull {
			queue.FullRangeCount++
		}
	}
	if queue.AgeSeconds = uint64(age.Seconds()); queue.RangeCount > 0 {
		status.ChangeQueue = queue
	}
	switch {
	case queue.FullRangeCount > 0:
		status.StoreFaults = append(status.StoreFaults, fmt.Sprintf("The change queue is full in %d ranges, which refuse writes with change_label. "+
			"Start its consumer, or raise the setting max-change-backlog.", queue.FullRangeCount))
	case age >= maxChangeAge:
		status.StoreFaults = append(status.StoreFaults, fmt.Sprintf("A change has not been acknowledged for %v. "+
			"Start the consumer of the change queue, or write without change_label.", age.Truncate(time.Minute)))
	}
}
