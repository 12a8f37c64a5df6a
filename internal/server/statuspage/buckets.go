package statuspage

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	zephyrv1 "github.com/zephyrline/zephyr/gen/zephyr/v1"
	"github.com/zephyrline/zephyr/internal/base/keys"
)

const maxBucketsPerSpan = 3

// bucketFinder names the buckets behind the load of a span. A span's bounds do not name them: most lie between them.
type bucketFinder struct {
	// measured holds the ranges whose leaders have named buckets, in key order.
	measured []*zephyrv1.RangeStatus
	// clientLoads is used only if measured is empty, as in a cluster of version 4.
	clientLoads []NamedLoad
}

// newBucketFinder requires that ranges is in key order.
func newBucketFinder(ranges []*zephyrv1.RangeStatus, clientLoads []NamedLoad) bucketFinder {
	measured := slices.DeleteFunc(listUserRanges(ranges), func(r *zephyrv1.RangeStatus) bool { return len(r.BusyBuckets) == 0 })
	return bucketFinder{measured: measured, clientLoads: clientLoads}
}

// findBuckets returns the buckets that put the most load on the keys from start up to end, whose stores serve readsPerSecond.
func (f bucketFinder) findBuckets(start, end string, readsPerSecond float64) []string {
	loads := f.sumMeasuredLoads(start, end)
	if len(f.measured) == 0 {
		loads = f.estimateLoads(start, end, readsPerSecond)
	}
	sorted := slices.SortedFunc(maps.Keys(loads), func(a, b string) int { return cmp.Or(cmp.Compare(loads[b], loads[a]), cmp.Compare(a, b)) })
	names := []string{}
	for _, name := range sorted[:min(len(sorted), maxBucketsPerSpan)] {
		names = append(names, formatName(name))
	}
	return names
}

// sumMeasuredLoads divides the rate of each range by the rank of each of its buckets, because a leader reports only their order.
func (f bucketFinder) sumMeasuredLoads(start, end string) map[string]float64 {
	loads := map[string]float64{}
	firstIndex := sort.Search(len(f.measured), func(index int) bool { return string(f.measured[index].StartKey) >= start })
	for _, r := range f.measured[firstIndex:] {
		if string(r.StartKey) >= end {
			break
		}
		for index, name := range r.BusyBuckets {
			loads[name] += (r.ReadsPerSecond + r.WritesPerSecond) / float64(index+1)
		}
	}
	return loads
}

// estimateLoads assumes that the overlapping buckets send all their requests to the span, and have the same hit rate.
func (f bucketFinder) estimateLoads(start, end string, readsPerSecond float64) map[string]float64 {
	var overlapping []NamedLoad
	var clientReadsPerSecond float64
	for _, bucket := range f.clientLoads {
		if prefix := keys.Encode(bucket.Name, ""); string(prefix) < end && string(keys.GetPrefixEnd(prefix)) > start {
			overlapping, clientReadsPerSecond = append(overlapping, bucket), clientReadsPerSecond+bucket.ReadsPerSecond
		}
	}
	loads, missRate := map[string]float64{}, min(1, readsPerSecond/max(1, clientReadsPerSecond))
	for _, bucket := range overlapping {
		loads[bucket.Name] = bucket.WritesPerSecond + missRate*bucket.ReadsPerSecond
	}
	return loads
}
