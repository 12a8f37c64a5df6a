package controller

import (
	"bytes"
	"slices"

	wire "github.com/zephyrline/zephyr/gen/zephyr/wire/v1"
	"github.com/zephyrline/zephyr/internal/control/systemrange"
)

// alarmSet holds the keys whose replicas have had different checksums. It is persistent, and holds
// keys instead of range IDs, so that an alarm outlasts a failover, a split and a merge.
type alarmSet struct {
	cell *cellController
	// spans are disjoint.
	spans []*wire.Span
	// legacyRangeIDs holds the alarms of disk formats 1 to 3, until the bounds of their ranges are known.
	legacyRangeIDs []uint64
}

func isSpanOverlapping(span *wire.Span, d *wire.Descriptor) bool {
	return bytes.Compare(span.StartKey, d.EndKey) < 0 && bytes.Compare(d.StartKey, span.EndKey) < 0
}

func (a *alarmSet) isRaised(d *wire.Descriptor) bool {
	return slices.ContainsFunc(a.spans, func(span *wire.Span) bool { return isSpanOverlapping(span, d) })
}

func (a *alarmSet) raise(d *wire.Descriptor) {
	a.saveSpans(d, append(a.subtractKeys(d), &wire.Span{StartKey: d.StartKey, EndKey: d.EndKey}))
}

func (a *alarmSet) clear(d *wire.Descriptor) {
	if a.isRaised(d) {
		a.saveSpans(d, a.subtractKeys(d))
	}
}

// subtractKeys returns the spans without the keys of d.
func (a *alarmSet) subtractKeys(d *wire.Descriptor) (spans []*wire.Span) {
	for _, span := range a.spans {
		if !isSpanOverlapping(span, d) {
			spans = append(spans, span)
			continue
		}
		if bytes.Compare(span.StartKey, d.StartKey) < 0 {
			spans = append(spans, &wire.Span{StartKey: span.StartKey, EndKey: d.StartKey})
		}
		if bytes.Compare(d.EndKey, span.EndKey) < 0 {
			spans = append(spans, &wire.Span{StartKey: d.EndKey, EndKey: span.EndKey})
		}
	}
	return spans
}

// saveSpans replaces the spans by ones that differ only in the keys of changed.
func (a *alarmSet) saveSpans(changed *wire.Descriptor, spans []*wire.Span) {
	c := a.cell
	var records []systemrange.Record
	for _, old := range a.spans {
		hasSameStart := func(span *wire.Span) bool { return bytes.Equal(span.StartKey, old.StartKey) }
		if isSpanOverlapping(old, changed) && !slices.ContainsFunc(spans, hasSameStart) {
			records = append(records, systemrange.Record{Key: alarmPrefix + string(old.StartKey)})
		}
	}
	for _, span := range spans {
		if bytes.Compare(span.StartKey, changed.EndKey) <= 0 && bytes.Compare(changed.StartKey, span.EndKey) <= 0 { // overlapping or adjacent
			records = append(records, newRecord(alarmPrefix+string(span.StartKey), span))
		}
	}
	a.spans = spans
	c.storage.commit(records...)
	c.ranges.reviewSpan(newSpan(changed))
}

func (a *alarmSet) convertLegacyRecords() {
	c := a.cell
	a.legacyRangeIDs = slices.DeleteFunc(a.legacyRangeIDs, func(rangeID uint64) bool {
		if record := c.ranges.find(rangeID); record != nil {
			a.raise(record.route.Range)
		} else if !c.coverage.isComplete() {
			return false
		}
		c.storage.commit(systemrange.Record{Key: newNumberKey(inconsistentPrefix, rangeID)})
		return true
	})
}

// listRangeIDs returns the cell's ranges with an alarm, in ascending order.
func (a *alarmSet) listRangeIDs() (rangeIDs []uint64) {
	for _, summary := range a.cell.ranges.summaries {
		if summary.IsInconsistent {
			rangeIDs = append(rangeIDs, summary.ID)
		}
	}
	slices.Sort(rangeIDs)
	return rangeIDs
}
