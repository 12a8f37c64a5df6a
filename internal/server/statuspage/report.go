package statuspage

import (
	"encoding/json"
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

const (
	maxDegradedRangeCount = 50
	// maxHotCount bounds each list of the hottest ranges, accounts, buckets and keys.
	maxHotCount = 10
)

// report is what the page's script renders.
type report struct {
	// Status is a GetStatusResponse in protobuf JSON, with its zero values.
	Status json.RawMessage `json:"status"`
	// IsSettling means that the ranges which seem to fail, if any, have probably just split or moved.
	IsSettling bool `json:"isSettling"`
	// DegradedRanges holds the worst maxDegradedRangeCount of DegradedRangeCount.
	DegradedRanges     []rangeSummary `json:"degradedRanges"`
	DegradedRangeCount int            `json:"degradedRangeCount"`
	HotRanges          []rangeSummary `json:"hotRanges"`
	HotAccounts        []NamedLoad    `json:"hotAccounts"`
	HotBuckets         []NamedLoad    `json:"hotBuckets"`
	HotKeys            []NamedLoad    `json:"hotKeys"`
	// Rows and Columns are the key and time axes of the heat map.
	Rows                 []row    `json:"rows"`
	Columns              []column `json:"columns"`
	IntervalMilliseconds int64    `json:"intervalMilliseconds"`
}

type row struct {
	Start      string `json:"start"`
	End        string `json:"end"`
	RangeCount int    `json:"rangeCount"`
	// Buckets holds the busiest buckets that overlap the row.
	Buckets []string `json:"buckets"`
}

type column struct {
	UnixMilliseconds int64 `json:"unixMilliseconds"`
	traffic
	// These have one element per row. The rates are rounded and per second.
	Reads     []float64 `json:"reads"`
	Writes    []float64 `json:"writes"`
	IsUnknown []bool    `json:"isUnknown"`
}

// sample is the part of an observation that is kept as history.
type sample struct {
	takenAt time.Time
	traffic traffic
	spans   []span
}

// newReport describes the observation of status and ranges, which is the last of history.
func newReport(status *zephyrv1.GetStatusResponse, ranges []*zephyrv1.RangeStatus, history []sample) (*report, error) {
	encodedStatus, err := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(status)
	if err != nil {
		return nil, err
	}
	accounts, buckets := SumNamedLoads(status, (*zephyrv1.NodeStatus).GetAccounts), SumNamedLoads(status, (*zephyrv1.NodeStatus).GetBuckets)
	finder := newBucketFinder(ranges, buckets)
	summarizeRanges := func(ranges []*zephyrv1.RangeStatus, limit int) []rangeSummary {
		summaries := []rangeSummary{}
		for _, r := range ranges[:min(len(ranges), limit)] {
			summaries = append(summaries, newRangeSummary(r, finder))
		}
		return summaries
	}
	degraded := listDegradedRanges(ranges)
	result := &report{
		Status: encodedStatus, DegradedRanges: summarizeRanges(degraded, maxDegradedRangeCount), DegradedRangeCount: len(degraded),
		HotRanges:   summarizeRanges(listActiveRanges(ranges), maxHotCount),
		HotAccounts: listHottest(accounts), HotBuckets: listHottest(buckets), HotKeys: listHottest(SumNamedLoads(status, (*zephyrv1.NodeStatus).GetKeys)),
		Rows: []row{}, IntervalMilliseconds: sampleInterval.Milliseconds(),
	}
	rows := history[len(history)-1].spans
	for _, s := range rows {
		result.Rows = append(result.Rows, row{
			Start: formatBoundary([]byte(s.start)), End: formatBoundary([]byte(s.end)), RangeCount: s.rangeCount,
			Buckets: finder.findBuckets(s.start, s.end, s.readsPerSecond),
		})
	}
	for _, s := range history {
		reads, writes, isUnknown := projectLoad(s.spans, rows)
		for index := range rows {
			reads[index], writes[index] = math.Round(reads[index]), math.Round(writes[index])
		}
		result.Columns = append(result.Columns, column{
			UnixMilliseconds: s.takenAt.UnixMilli(), traffic: s.traffic, Reads: reads, Writes: writes, IsUnknown: isUnknown,
		})
	}
	return result, nil
}
