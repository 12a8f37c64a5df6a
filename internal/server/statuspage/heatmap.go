package statuspage

import (
	"sort"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// maxSpanCount bounds the rows of the heat map, and so the size of a sample and a report.
const maxSpanCount = 96

// span is the load on one or more adjacent ranges. The bounds are storage keys; end is exclusive.
type span struct {
	start, end                      string
	rangeCount                      int
	readsPerSecond, writesPerSecond float64
	// isLoadUnknown means that the rates lack those of some ranges.
	isLoadUnknown bool
}

// groupRanges covers ranges, which are in key order, with at most maxSpanCount spans. A hot range
// keeps a span to itself.
func groupRanges(ranges []*zephyrv1.RangeStatus) []span {
	// A range weighs its share of the ranges plus its share of the load, so all weigh at most 2.
	// Two adjacent spans together exceed maxWeight, which bounds their number.
	maxWeight := 4.0 / maxSpanCount
	if len(ranges) <= maxSpanCount {
		maxWeight = 0
	}
	var totalLoad, spanWeight float64
	for _, r := range ranges {
		totalLoad += r.ReadsPerSecond + r.WritesPerSecond
	}
	var spans []span
	for _, r := range ranges {
		weight := 1/float64(len(ranges)) + (r.ReadsPerSecond+r.WritesPerSecond)/max(totalLoad, 1)
		if spanWeight += weight; len(spans) == 0 || spanWeight > maxWeight {
			spans, spanWeight = append(spans, span{start: string(r.StartKey)}), weight
		}
		last := &spans[len(spans)-1]
		last.end = string(r.EndKey)
		if r.Id != 0 {
			last.rangeCount++
		}
		if last.isLoadUnknown = last.isLoadUnknown || !isLoadKnown(r); !isLoadKnown(r) {
			continue
		}
		last.readsPerSecond += r.ReadsPerSecond
		last.writesPerSecond += r.WritesPerSecond
	}
	return spans
}

// projectLoad returns the load of spans per row. Splits and merges change the bounds over time, so
// each span's load is divided equally among the rows that it overlaps.
func projectLoad(spans, rows []span) (reads, writes []float64, isUnknown []bool) {
	reads, writes, isUnknown = make([]float64, len(rows)), make([]float64, len(rows)), make([]bool, len(rows))
	for _, s := range spans {
		first := sort.Search(len(rows), func(index int) bool { return rows[index].end > s.start })
		limit := sort.Search(len(rows), func(index int) bool { return rows[index].start >= s.end })
		for index := first; index < limit; index++ {
			reads[index] += s.readsPerSecond / float64(limit-first)
			writes[index] += s.writesPerSecond / float64(limit-first)
			isUnknown[index] = isUnknown[index] || s.isLoadUnknown
		}
	}
	return reads, writes, isUnknown
}
