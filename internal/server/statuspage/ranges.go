package statuspage

import (
	"cmp"
	"slices"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
)

// Both are ordered from the worst on.
var (
	failingStates  = []string{"unreported", "unavailable", "leaderless"}
	degradedStates = slices.Concat(failingStates, []string{"under-replicated", "under-witnessed", "at-risk"})
)

// rangeSummary is a range, or with ID 0 a span of keys that no store has reported.
type rangeSummary struct {
	ID        uint64   `json:"id,string"`
	Cell      uint32   `json:"cell"`
	Start     string   `json:"start"`
	End       string   `json:"end"`
	State     string   `json:"state"`
	Leader    string   `json:"leader"`
	Voters    []string `json:"voters"`
	DownNodes []string `json:"downNodes"`
	Buckets   []string `json:"buckets"`
	// The figures are nil if unknown.
	ReadsPerSecond  *float64 `json:"readsPerSecond"`
	WritesPerSecond *float64 `json:"writesPerSecond"`
	SizeBytes       *uint64  `json:"sizeBytes"`
}

func newRangeSummary(r *zephyrv1.RangeStatus, finder bucketFinder) rangeSummary {
	summary := rangeSummary{
		ID: r.Id, Cell: r.Cell, Start: formatBoundary(r.StartKey), End: formatBoundary(r.EndKey), State: r.State, Leader: r.Leader,
		Voters: r.Voters, DownNodes: r.DownNodes, Buckets: finder.findBuckets(string(r.StartKey), string(r.EndKey), r.ReadsPerSecond),
	}
	if isLoadKnown(r) {
		summary.ReadsPerSecond, summary.WritesPerSecond, summary.SizeBytes = &r.ReadsPerSecond, &r.WritesPerSecond, &r.SizeBytes
	}
	return summary
}

// isLoadKnown is false without a leader too, because the figures are then those of its last report.
func isLoadKnown(r *zephyrv1.RangeStatus) bool {
	return !r.IsLoadUnknown && r.State != "unavailable" && r.State != "leaderless"
}

func listUserRanges(ranges []*zephyrv1.RangeStatus) []*zephyrv1.RangeStatus {
	return slices.DeleteFunc(slices.Clone(ranges), (*zephyrv1.RangeStatus).GetIsSystem)
}

// listDegradedRanges returns the worst first.
func listDegradedRanges(ranges []*zephyrv1.RangeStatus) []*zephyrv1.RangeStatus {
	getRank := func(r *zephyrv1.RangeStatus) int { return slices.Index(degradedStates, r.State) }
	degraded := slices.DeleteFunc(slices.Clone(ranges), func(r *zephyrv1.RangeStatus) bool { return getRank(r) < 0 })
	slices.SortStableFunc(degraded, func(a, b *zephyrv1.RangeStatus) int { return cmp.Compare(getRank(a), getRank(b)) })
	return degraded
}

// listActiveRanges returns the user ranges with at least one request per second, the busiest first.
func listActiveRanges(ranges []*zephyrv1.RangeStatus) []*zephyrv1.RangeStatus {
	getRate := func(r *zephyrv1.RangeStatus) float64 { return r.ReadsPerSecond + r.WritesPerSecond }
	active := slices.DeleteFunc(listUserRanges(ranges), func(r *zephyrv1.RangeStatus) bool { return !isLoadKnown(r) || getRate(r) < 1 })
	slices.SortStableFunc(active, func(a, b *zephyrv1.RangeStatus) int { return cmp.Compare(getRate(b), getRate(a)) })
	return active
}
